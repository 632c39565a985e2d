"""Open bugs of the replicated log."""

import re
import shutil
from pathlib import Path
from typing import Any

from expected_failure import check_promise, known_issue
from local_cluster import Cluster, Node, wait_until

from surgepage import Batch


@known_issue
def test_record_survives_two_older_disks_when_no_process_knows_of_it() -> None:
    with Cluster(replica_count=3) as cluster:
        cluster.append_batch(Batch().write((1, 0), 0, b"old"))
        for node in cluster.replicas:
            cluster.run_command("ok-to-stop", "--wait=100s", f"log-replica:{node.id}")
        for node in cluster.replicas + cluster.servers:
            node.kill_process()
        majority = cluster.replicas[:2]
        # Restoring the archive too has the effect of a failure before the upload.
        directories = [cluster.archive_directory, *(node.data_directory for node in majority)]
        for directory in directories:
            shutil.copytree(directory, directory.with_suffix(".copy"))
        for node in majority:
            node.start_process()
        end = cluster.append_batch(Batch().write((1, 0), 0, b"new"))
        for node in majority:
            node.kill_process()
        for directory in directories:
            shutil.rmtree(directory)
            directory.with_suffix(".copy").rename(directory)
        cluster.remove_marks()
        for node in cluster.replicas:
            node.start_process()
        saved = cluster.create_client().get_saved_position()
        check_promise(saved >= end, f"{end} was acknowledged, but the log ends at {saved}")


@known_issue
def test_claim_fences_a_stopped_replica_that_cannot_reach_the_archive() -> None:
    with Cluster() as cluster:
        cluster.wait_until_archived(cluster.append_batch(Batch().write((1, 0), 0, b"x")))
        for node in cluster.replicas + cluster.servers:
            node.kill_process()
        replica, config_text = cluster.replicas[0], cluster.config_path.read_text()
        shutil.copytree(replica.data_directory, cluster.directory / "copy")
        copy_text = config_text.replace(replica.data_directory.name, "copy")
        copy_address = f"{cluster.host}:31450"
        cluster.config_path.write_text(copy_text.replace(replica.address, copy_address))
        replica.start_process()
        arguments = ["archive", "claim", "--old-replicas-are-stopped", "--accept-loss-after=0"]
        wait_until(
            "the copy has claimed the archive",
            lambda: cluster.run_command(*arguments, check=False).returncode == 0,
        )
        replica.kill_process()
        cluster.remove_marks()
        cluster.config_path.write_text(config_text)
        cluster.archive_directory.rename(cluster.directory / "unreachable")
        replica.start_process()
        end = cluster.append_batch(Batch().write((1, 0), 0, b"y"))
        check_promise(False, f"the old replica acknowledged position {end} after the claim")


@known_issue
def test_claim_from_a_directory_that_was_replaced_during_an_outage_is_refused() -> None:
    with Cluster() as cluster:
        archived_end = cluster.append_batch(Batch().write((1, 0), 0, b"x"))
        cluster.wait_until_archived(archived_end)
        for node in cluster.replicas + cluster.servers:
            node.kill_process()
        replica, config_text = cluster.replicas[0], cluster.config_path.read_text()
        unmounted_directory = cluster.archive_directory.rename(cluster.directory / "unmounted")
        shutil.copytree(replica.data_directory, cluster.directory / "copy")
        cluster.config_path.write_text(config_text.replace(replica.data_directory.name, "copy"))
        replica.start_process()
        end = cluster.append_batch(Batch().write((1, 0), 0, b"y"))
        replica.kill_process()
        cluster.remove_marks()
        unmounted_directory.rename(cluster.archive_directory)
        new_address = f"{cluster.host}:31450"
        cluster.config_path.write_text(config_text.replace(replica.address, new_address))
        replica.start_process()

        def run_claim() -> str | None:
            result = cluster.run_command("archive", "claim", check=False)
            if result.returncode == 0:
                return "succeeded"
            return "refused" if "--accept-loss-after" in result.stderr else None

        outcome = wait_until("the claim succeeds or names a loss", run_claim)
        check_promise(outcome == "refused", f"the claim dropped {archived_end}..{end}")


@known_issue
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

        def find_archive_status() -> dict[str, Any] | None:
            status = list_statuses()[0].get("archive") or {}
            is_final = status.get("archive_id") or "has lost objects" in (status.get("error") or "")
            return status if is_final else None

        status = wait_until("log replica 0 has checked the new archive", find_archive_status)
        check_promise(bool(status.get("archive_id")), f"nothing is uploaded: {status}")
