"""Open bugs with the data of earlier releases."""

import re
import shutil
import subprocess
from pathlib import Path

from expected_failure import check_promise, known_issue
from local_cluster import Cluster

from surgepage import PAGE_SIZE

# A cluster of release 0.1.0 whose page (1, 0) starts with "own". Its page-server-0/worker-0 is from
# another cluster, whose log has the same length.
FIXTURE_PATH = Path(__file__).with_name("foreign-store.tar.gz")
FIXTURE_CLUSTER_ID = "3b0c7c52-7d0e-4a57-9d53-6a1f0f5be2c4"


@known_issue
def test_upgrade_refuses_the_store_of_another_cluster() -> None:
    cluster = Cluster(cluster_id=FIXTURE_CLUSTER_ID)
    cluster.remove_marks()
    subprocess.run(["tar", "-xzf", FIXTURE_PATH, "-C", cluster.directory], check=True)
    # The other copy, whose pages would show the difference, stays down.
    cluster.servers.pop()
    with cluster:
        page = cluster.client.get_page((1, 0))
        assert page
        check_promise(page.startswith(b"own"), f"the page starts with {page[:3]!r}")


@known_issue
def test_rebuild_keeps_imported_pages_without_an_archive_or_is_imported(tmp_path: Path) -> None:
    image = b"imported" * (PAGE_SIZE // 8)
    (tmp_path / "1").write_bytes(image)
    cluster = Cluster()
    config_text = cluster.config_path.read_text()
    cluster.run_command("import", tmp_path)
    # The import of release 0.1.0 did not add is_imported.
    cluster.config_path.write_text(config_text)
    with cluster:
        cluster.wait_for_workers("has the page", lambda worker: worker["stored_page_count"] == 1)
        for node in cluster.servers + cluster.replicas:
            node.stop_process()
        # Earlier releases did not write this record of the import either.
        (cluster.replicas[0].data_directory / "import.toml").unlink(missing_ok=True)
        config_text = re.sub(r"\[archive\][^\[]*", "no_archive = true\n", config_text)
        cluster.config_path.write_text(config_text)
        shutil.rmtree(cluster.servers[0].data_directory)
        # The other copy, which would supply the page, stays down.
        cluster.servers.pop()
        for node in cluster.replicas + cluster.servers:
            node.start_process()
        cluster.wait_for_workers("is loaded", lambda worker: worker["ready_shard_count"] == 64)
        page = cluster.create_client().get_page((1, 0))
        check_promise(page is not None, "the imported page reads as unwritten")
        assert page == image
