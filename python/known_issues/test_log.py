"""Closed bugs of the replicated log, which need the clusters of this directory."""

import re
import shutil
from pathlib import Path
from typing import Any

import pytest
from local_cluster import Cluster, Node, wait_until

from surgepage import Batch, SurgepageError


def test_new_archive_gets_log_after_the_loss_of_the_only_replica_with_its_start() -> None:
    with Cluster(replica_count=3, server_count=1, copies=1, history="1s") as cluster:
        cluster.wait_until_archived(cluster.append_batch(Batch().write((1, 0), 0, b"x")))
        lagging, others = cluster.replicas[2], cluster.replicas[:2]

        def list_statuses() -> list[dict[str, Any]]:
            return [
                node.get("status") or {} for node in cluster.client.get_status()["log_replicas"]
            ]

        def restart_replicas(nodes: list[Node], archive_directory: Path) -> None:
            url = archive_directory.as_uri()
            text = re.sub(r'(?m)^url = ".*"$', f'url = "{url}"', cluster.config_path.read_text())
            cluster.config_path.write_text(text)
            for node in nodes:
                node.stop_process()
                node.start_process()
                cluster.run_command("ok-to-stop", "--wait=100s", f"log-replica:{node.id}")

        # A replica that finds no archive trims nothing.
        restart_replicas(cluster.replicas, cluster.directory / "missing")
        for _ in range(20):
            batch = Batch()
            for block in range(512):
                batch.write_image((1, block), b"x" * 8192)
            end = cluster.append_batch(batch)
        wait_until("log replica 2 has the log", lambda: list_statuses()[2].get("saved") == end)
        restart_replicas(others, cluster.archive_directory)
        # It must not stay the leader.
        restart_replicas([lagging], cluster.directory / "missing")

        def append_and_check_trim() -> bool:
            cluster.append_batch(Batch().write((1, 0), 0, b"x"))
            return all(status.get("trimmed") for status in list_statuses()[:2])

        wait_until("log replicas 0 and 1 have trimmed", append_and_check_trim)
        restart_replicas(others, cluster.directory / "new")
        wait_until("log replica 2 is current", lambda: list_statuses()[2].get("is_current"))
        cluster.run_command("archive", "create")
        lagging.kill_process()
        shutil.rmtree(lagging.data_directory)
        lagging.start_process()

        def find_archive_status(index: int) -> dict[str, Any] | None:
            status = list_statuses()[index].get("archive") or {}
            is_final = status.get("archive_id") or "has lost objects" in (status.get("error") or "")
            return status if is_final else None

        # A replica that has trimmed more than the other refuses the archive until that one uploads.
        statuses = [
            wait_until("log replica 0 has checked the new archive", lambda: find_archive_status(0)),
            wait_until("log replica 1 has checked the new archive", lambda: find_archive_status(1)),
        ]
        assert any(item.get("archive_id") for item in statuses), f"nothing is uploaded: {statuses}"
        wait_until(
            "log replicas 0 and 1 use the new archive",
            lambda: all((find_archive_status(index) or {}).get("archive_id") for index in (0, 1)),
        )
        end = cluster.append_batch(Batch().write((1, 0), 0, b"y"))
        wait_until(
            "the new archive has the log",
            lambda: (find_archive_status(0) or {}).get("archived", 0) >= end,
        )


def test_server_without_the_log_serves_no_record_that_older_log_disks_have_lost() -> None:
    cluster = Cluster(replica_count=3, server_count=1, copies=1)
    # The archive would show the loss.
    cluster.config_path.write_text(cluster.config_path.read_text().replace('"200ms"', '"1h"'))
    with cluster:
        (server,), page_id = cluster.servers, (1, 0)
        cluster.append_batch(Batch().write(page_id, 0, b"kept"))
        for node in cluster.replicas:
            node.stop_process()
            shutil.copytree(node.data_directory, node.data_directory.with_suffix(".older"))
        for node in cluster.replicas:
            node.start_process()
        lost_end = cluster.append_batch(Batch().write(page_id, 0, b"lost"))
        assert (cluster.client.get_page(page_id, lost_end) or b"").startswith(b"lost")
        for node in [server, *cluster.replicas]:
            node.stop_process()
        cluster.remove_marks()
        for node in cluster.replicas:
            shutil.rmtree(node.data_directory)
            node.data_directory.with_suffix(".older").rename(node.data_directory)
            node.start_process()
        assert cluster.append_batch(Batch().write(page_id, 0, b"next")) == lost_end
        # With these ports, the page server reaches no replica.
        isolated_path = cluster.config_path.with_name("isolated.toml")
        isolated_path.write_text(cluster.config_path.read_text().replace(":3140", ":3141"))
        server.arguments[2] = f"--cluster={isolated_path}"
        server.start_process()
        client = cluster.create_client(1)

        def is_refused_for_its_history() -> bool:
            with pytest.raises(SurgepageError) as refusal:
                client.get_page(page_id, lost_end)
            return "has not joined log epoch or history" in str(refusal.value)

        wait_until("the server has stopped waiting for the log", is_refused_for_its_history)
