"""Open bugs in the limits on clients."""

import subprocess
import sys
import time

import pytest
from expected_failure import check_promise, known_issue
from local_cluster import Cluster

from surgepage import Batch
from surgepage.errors import FencedError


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


@known_issue
def test_new_leader_keeps_the_idle_time_of_a_dead_exclusive_writer() -> None:
    program = """
import os, sys, surgepage
writer = surgepage.Client(sys.argv[1], timeout=120).open_writer(exclusive=True)
os._exit(0)
"""
    with Cluster() as cluster:
        subprocess.run([sys.executable, "-c", program, cluster.config_path], check=True)
        time.sleep(8)
        cluster.replicas[0].kill_process()
        start_time = time.monotonic()
        cluster.replicas[0].start_process()
        try:
            cluster.client.open_writer()
        except FencedError as error:
            check_promise(False, f"8 s after the exit, {error}")
        seconds = time.monotonic() - start_time
        check_promise(seconds < 4, f"a shared writer opened {8 + seconds:.1f} s after the exit")
