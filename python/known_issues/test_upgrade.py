"""Open bugs with the data of earlier releases."""

import subprocess
from pathlib import Path

from expected_failure import check_promise, known_issue
from local_cluster import Cluster

# A cluster of release 0.1.0 whose page (1, 0) starts with "own". Its page-server-0/worker-0 is from
# another cluster, whose log has the same length.
FIXTURE_PATH = Path(__file__).with_name("foreign-store.tar.gz")
FIXTURE_CLUSTER_ID = "3b0c7c52-7d0e-4a57-9d53-6a1f0f5be2c4"


@known_issue
def test_upgrade_refuses_the_store_of_another_cluster() -> None:
    cluster = Cluster(cluster_id=FIXTURE_CLUSTER_ID)
    cluster.remove_marks()
    subprocess.run(["tar", "-xzf", FIXTURE_PATH, "-C", cluster.directory], check=True)
    with cluster:
        cluster.servers[1].kill_process()
        page = cluster.client.get_page((1, 0))
        assert page
        check_promise(page.startswith(b"own"), f"the page starts with {page[:3]!r}")
