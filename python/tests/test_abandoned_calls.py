"""Calls that time out while the log is paused."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from surgepage import Batch, Client, PageId, errors


def list_ids(cluster_file: Path, command: str) -> set[int]:
    binary = os.environ.get("SURGEPAGE_BINARY", "surgepage")
    output = subprocess.check_output([binary, command, "list", "--json", "--cluster", cluster_file])
    return {entry["id"] for entry in json.loads(output)}


def test_timed_out_calls_leave_no_writer_and_no_lease(cluster_file: Path, client: Client) -> None:
    with client.open_writer() as writer:
        position = client.get_saved_position()
        expected = {command: list_ids(cluster_file, command) for command in ("writers", "leases")}
        short_client = Client(cluster_file, timeout=0.2)
        pids = [int(path.read_text()) for path in cluster_file.parent.rglob("log-replica-*.pid")]
        assert len(pids) == 3
        try:
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            with pytest.raises(errors.SurgepageError):
                while True:
                    short_client.get_saved_position()
            with pytest.raises(errors.SurgepageError):
                short_client.acquire_lease(position, 3600)
            for exclusive in (False, True):
                with pytest.raises(errors.SurgepageError):
                    short_client.open_writer(exclusive=exclusive)
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)

        client.get_saved_position()
        writer.append(Batch().write(PageId(file=2**100, block=0), 0, b"x"))
        deadline = time.monotonic() + 60
        while any(list_ids(cluster_file, command) - ids for command, ids in expected.items()):
            assert time.monotonic() < deadline, "a session or a lease remains"
            time.sleep(0.1)
