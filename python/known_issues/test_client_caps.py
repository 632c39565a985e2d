"""Caps of `clients limit` whose test waits for long."""

import pytest
from local_cluster import Cluster

from surgepage import Batch


def test_cap_of_a_program_applies_beside_a_higher_cap_of_its_host(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setenv("SURGEPAGE_CLIENT_NAME", "loader@host:1")
    with Cluster(server_count=1, copies=1) as cluster:
        cluster.run_command("clients", "limit", "loader@host", "--write-rate=1GB/s")
        cluster.run_command("clients", "limit", "loader", "--write-rate=1kB/s")
        writer = cluster.create_client().open_writer()
        batch = Batch()
        for block in range(32):
            batch.write_image((1, block), b"x" * 8192)
        # Under the lower cap, each batch delays the next by over 260 s.
        try:
            for _ in range(4):
                writer.submit(batch).wait(30)
        except TimeoutError:
            return
        pytest.fail("1 MiB is saved within 120 s under a cap of 1 kB/s")
