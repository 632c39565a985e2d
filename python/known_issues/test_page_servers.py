"""Open bugs in the time and memory that page servers use."""

from concurrent.futures import ThreadPoolExecutor, wait
from typing import Any

import pytest
from expected_failure import check_promise, known_issue
from local_cluster import Cluster

from surgepage import Batch, PendingAppend, Writer
from surgepage.errors import UnavailableError


def set_lowest_memory_limit(cluster: Cluster) -> None:
    cluster.config_path.write_text(cluster.config_path.read_text().replace("512 MiB", "52 MiB", 1))


def create_cluster_with_small_server(**settings: int) -> Cluster:
    """Give page server 0 the lowest memory_limit, and a history that frees nothing."""
    cluster = Cluster(history="1h", policy="idle", **settings)
    set_lowest_memory_limit(cluster)
    return cluster


def has_problem(cluster: Cluster, kind: str) -> bool:
    problems = cluster.client.get_status()["problems"]
    return any(problem["kind"] == kind for problem in problems)


def check_read_before_many_temporary_files(no_archive: bool) -> None:
    with create_cluster_with_small_server(
        server_count=1, copies=1, no_archive=no_archive
    ) as cluster:
        old_position = cluster.append_batch(Batch().write((0, 0), 0, b"x"))
        batch = Batch()
        for file in range(1, 150_000):
            batch.write((file, 0), 0, b"x").truncate(file, 0)
        end = cluster.append_batch(batch)
        cluster.wait_for_workers("has the batch", lambda worker: worker["received"] == end)
        client = cluster.create_client(timeout_seconds=2 if no_archive else 60)
        try:
            page = client.get_page((0, 0), old_position)
            assert page and page.startswith(b"x")
        except UnavailableError as error:
            check_promise(False, f"a position within history is refused: {error}")


def test_archive_serves_the_history_that_the_only_copy_has_dropped() -> None:
    check_read_before_many_temporary_files(no_archive=False)


@known_issue
def test_only_copy_keeps_the_history_of_a_batch_of_many_temporary_files() -> None:
    check_read_before_many_temporary_files(no_archive=True)


def is_saved(append: PendingAppend) -> bool:
    try:
        append.wait(5)
    except TimeoutError:
        return False
    return True


def open_stopped_writer(cluster: Cluster) -> Writer:
    """Return a writer of which one batch waits for memory."""
    writer = cluster.client.open_writer()
    for first_file in range(0, 10**6, 500):
        batch = Batch()
        for file in range(first_file, first_file + 500):
            batch.write((file, 0), 0, b"x")
        if not is_saved(writer.submit(batch)) and has_problem(cluster, "resource_exhausted"):
            break
    return writer


@known_issue
def test_truncation_passes_memory_pushback_behind_2_mib_of_its_writer() -> None:
    with create_cluster_with_small_server(server_count=1, copies=1) as cluster:
        writer = open_stopped_writer(cluster)
        # These pages cannot fit, even if replay frees some memory.
        batch = Batch()
        for file in range(80_000):
            batch.write((file, 1000), 0, b"x")
        writer.submit(batch)
        truncation = writer.submit(Batch().truncate(0, 0))
        check_promise(is_saved(truncation), "the truncation has no outcome after 5 s")


# The truncation reserve covers 6,000 page records once, but not twice.
@pytest.mark.parametrize("page_record_count", [0, 6000])
def test_truncation_passes_memory_pushback_behind_a_full_window(page_record_count: int) -> None:
    # With an archive, the server drops its history, which admits the small batches.
    with (
        create_cluster_with_small_server(server_count=1, copies=1, no_archive=True) as cluster,
        ThreadPoolExecutor() as pool,
    ):
        _stopped_writer = open_stopped_writer(cluster)
        writer = cluster.create_client(timeout_seconds=10).open_writer()
        for _ in range(64):
            writer.submit(Batch().write((1, 0), 0, b"y"))
        batch = Batch()
        for _ in range(page_record_count):
            batch.write((1, 0), 0, b"z")
        task = pool.submit(writer.append, batch.truncate(0, 0))
        has_outcome = bool(wait([task], timeout=5).done)
        # It fences both writers, which ends the task.
        cluster.client.open_writer(exclusive=True)
        check_promise(has_outcome, "the truncation has no outcome after 5 s")


def get_peak_memory_bytes(cluster: Cluster) -> int:
    status: Any = cluster.client.get_status()["page_servers"][0].get("status")
    return int(status["process"]["peak_memory_bytes"])


def test_old_reads_of_unindexed_log_stay_within_memory_limit() -> None:
    cluster = Cluster(server_count=1, copies=1, history="1s", policy="eager")
    # This limit leaves no room to index the archive.
    set_lowest_memory_limit(cluster)
    limit_bytes = 52 << 20
    with cluster:
        batch = Batch()
        for record_index in range(10_000):
            batch.write((0, record_index % 100), 0, b"x")
        with cluster.client.open_writer() as writer:
            old_position = max(writer.append(batch).end for _ in range(150))
        end = cluster.append_batch(Batch().write((0, 0), 0, b"y"))
        cluster.wait_until_archived(end)
        cluster.wait_for_workers(
            f"has dropped {old_position}", lambda worker: worker["oldest_readable"] > old_position
        )
        assert get_peak_memory_bytes(cluster) <= limit_bytes
        pages = cluster.client.get_pages([(0, block) for block in range(32)], old_position)
        assert all(page and page.startswith(b"x") for page in pages)
        peak_bytes = get_peak_memory_bytes(cluster)
        assert peak_bytes <= limit_bytes
