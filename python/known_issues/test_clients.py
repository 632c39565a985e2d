"""Open bugs in the limits on clients."""

import time

import pytest
from expected_failure import check_promise, known_issue
from local_cluster import Cluster

from surgepage import Batch


@known_issue
def test_read_cap_limits_new_clients(monkeypatch: pytest.MonkeyPatch) -> None:
    with Cluster() as cluster:
        end = cluster.client.open_writer().append(Batch().write((1, 0), 0, b"x")).end
        cluster.run_command("clients", "limit", "loader", "--read-rate=1")
        monkeypatch.setenv("SURGEPAGE_CLIENT_NAME", "loader")
        start_time = time.monotonic()
        for _ in range(3):
            cluster.create_client().get_pages([(1, block) for block in range(64)], end)
        seconds = time.monotonic() - start_time
        # A call's pages are charged after it starts, so the last call costs no time.
        check_promise(seconds > 100, f"192 pages took {seconds:.1f} s under a cap of 1 page/s")
