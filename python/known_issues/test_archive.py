"""The limits of a page server's archive reader and of its builder of the archive's index."""

import itertools
import json
import select
import struct
import time
from contextlib import ExitStack
from pathlib import Path

import wire
from local_cluster import TIMEOUT_SECONDS, Cluster, poll_until, wait_until

from surgepage import Batch

READER_LIMIT_MIB = 96
# This leaves room for a job of the index, which reserves 64 MiB.
BUILDER_LIMIT_MIB = 144


def create_cluster(limit_mib: int = READER_LIMIT_MIB) -> Cluster:
    cluster = Cluster(server_count=1, copies=1, history="1s")
    text = cluster.config_path.read_text()
    cluster.config_path.write_text(text.replace("512 MiB", f"{limit_mib} MiB"))
    return cluster


def append_archived_page(cluster: Cluster) -> int:
    """Write page 0:0, and return the position after it."""
    end = cluster.append_batch(Batch().write((0, 0), 0, b"x"))
    cluster.wait_until_archived(end)
    return end


def read_peak_memory_mib(cluster: Cluster) -> int:
    process = cluster.servers[0].process
    assert process
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) >> 10


def test_invalid_frame_gets_an_error_frame() -> None:
    with create_cluster() as cluster, wire.connect_to_archive_reader(cluster) as connection:
        connection.sendall(wire.HEADER.pack(0, 0, 1, wire.CONTROL_KIND, 0xFFFF))
        kind = wire.receive_frame_kind(connection)
        assert kind == wire.ERROR_KIND, f"a wrong checksum gets a reply of kind {kind}"


def test_unread_replies_stay_within_memory_limit() -> None:
    with create_cluster() as cluster, ExitStack() as connections:
        position = append_archived_page(cluster)
        body = struct.pack("<QQI", position, 0, 60_000_000) + bytes(20) * 256
        requests = wire.encode_frame(wire.GET_PAGES_KIND, body) * 16
        assert read_peak_memory_mib(cluster) <= READER_LIMIT_MIB
        # Each connection requests 32 MiB, and reads one frame.
        deadline, answered_count = time.monotonic() + TIMEOUT_SECONDS, 0
        while answered_count < 24 and time.monotonic() < deadline:
            connection = connections.enter_context(wire.connect_to_archive_reader(cluster))
            connection.sendall(requests)
            answered_count += wire.receive_frame_kind(connection) == wire.PAGE_KIND
            assert not poll_until(lambda: read_peak_memory_mib(cluster) > READER_LIMIT_MIB, 0.2), (
                f"{answered_count} paused clients raise the peak above {READER_LIMIT_MIB} MiB"
            )


def test_pipelined_requests_stay_within_memory_limit() -> None:
    with create_cluster() as cluster, ExitStack() as stack:
        position = append_archived_page(cluster)
        params = {"file": "0", "position": position, "epoch": 0, "shard_map_version": 1}
        body = json.dumps({"method": "get_file_size", "params": params}).encode()
        requests = memoryview(wire.encode_frame(wire.CONTROL_KIND, body) * 20_000)
        connections = [
            stack.enter_context(wire.connect_to_archive_reader(cluster)) for _ in range(64)
        ]
        unsent = dict.fromkeys(connections, requests)
        assert read_peak_memory_mib(cluster) <= READER_LIMIT_MIB
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            readable, writable, _ = select.select(connections, connections, [], 0.1)
            for connection in readable:
                assert connection.recv(1 << 20), "the server has closed a connection"
            for connection in writable:
                sent_bytes = connection.send(unsent[connection])
                unsent[connection] = unsent[connection][sent_bytes:] or requests
            assert read_peak_memory_mib(cluster) <= READER_LIMIT_MIB, (
                f"pipelined requests raise the peak above {READER_LIMIT_MIB} MiB"
            )


def test_index_of_many_truncations_is_built_within_memory_limit() -> None:
    with create_cluster(BUILDER_LIMIT_MIB) as cluster, cluster.client.open_writer() as writer:
        # A run of level 0 has 16 MiB of log.
        files, end = itertools.count(), 0
        while end <= 17 << 20:
            batch = Batch()
            for file in itertools.islice(files, 5000):
                batch.truncate(file, 0)
            end = writer.append(batch).end
        pattern = f"page-index/roots/**/{16 << 20:016x}-{0:016x}-*"
        wait_until(
            "the first run is written or the limit is exceeded",
            lambda: (
                any(cluster.archive_directory.glob(pattern))
                or read_peak_memory_mib(cluster) > BUILDER_LIMIT_MIB
            ),
        )
        peak_mib = read_peak_memory_mib(cluster)
        assert peak_mib <= BUILDER_LIMIT_MIB
