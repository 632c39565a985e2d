"""Closing a writer whose batches have failed or are still in flight."""

import asyncio
import operator
import os
import signal
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path

import pytest

from surgepage import Batch, Client, PageId, Transaction, errors

BATCH = Batch().write(PageId(file=2**101, block=0), 0, b"x")
WINDOW_BATCH_COUNT = 64


def signal_replicas(cluster_file: Path, signal_number: int) -> None:
    for path in cluster_file.parent.rglob("log-replica-*.pid"):
        os.kill(int(path.read_text()), signal_number)


@contextmanager
def pause_replicas(cluster_file: Path) -> Iterator[None]:
    try:
        signal_replicas(cluster_file, signal.SIGSTOP)
        for path in cluster_file.parent.rglob("log-replica-*.pid"):
            tasks = Path("/proc", path.read_text().strip(), "task")
            while any("T (stopped)" not in status.read_text() for status in tasks.glob("*/status")):
                os.sched_yield()
        yield
    finally:
        signal_replicas(cluster_file, signal.SIGCONT)


def test_every_close_reports_an_abandoned_batch(cluster_file: Path) -> None:
    writer = Client(cluster_file, timeout=10).open_writer()
    with pause_replicas(cluster_file):
        writer.submit(BATCH)
        with pytest.raises(errors.OutcomeUnknownError):
            writer.close()
    with pytest.raises(errors.OutcomeUnknownError):
        writer.close()


def test_close_reports_a_batch_that_another_refusal_aborted(client: Client) -> None:
    with pytest.raises(errors.PositionMismatchError), client.open_writer() as writer:
        writer.append(BATCH)
        refused = writer.submit(BATCH, expected_start=0)
        writer.submit(BATCH)
        refused.wait()
    with pytest.raises((errors.AbortedError, errors.FencedError)):
        writer.close()


def test_signal_handler_closes_during_submit(cluster_file: Path, client: Client) -> None:
    def close_writer(*_: object) -> None:
        signal_replicas(cluster_file, signal.SIGCONT)
        writer.close()

    writer = client.open_writer()
    previous_handler = signal.signal(signal.SIGALRM, close_writer)
    try:
        with pause_replicas(cluster_file), pytest.raises(errors.FencedError, match="closed"):
            pending_appends = [writer.submit(BATCH) for _ in range(WINDOW_BATCH_COUNT)]
            signal.setitimer(signal.ITIMER_REAL, 0.2)
            writer.submit(BATCH)
    finally:
        signal.signal(signal.SIGALRM, previous_handler)
    assert len({pending.wait(0) for pending in pending_appends}) == WINDOW_BATCH_COUNT


def test_waiting_commit_ignores_its_thread(cluster_file: Path, client: Client) -> None:
    """The thread's first argument is callable, or is the executor of a loop that drains it."""
    call_count, has_paused = 0, threading.Event()

    def write_page(transaction: Transaction) -> None:
        nonlocal call_count
        call_count += transaction.conflict_count == 0
        signal_replicas(cluster_file, signal.SIGSTOP)
        threading.Timer(1, signal_replicas, [cluster_file, signal.SIGCONT]).start()
        has_paused.set()
        transaction.add_records(bytes(BATCH)).unchecked_pages.add((2**101, 0))

    async def drain_executor() -> None:
        commit = asyncio.ensure_future(asyncio.to_thread(client.run_transaction, write_page))
        await asyncio.to_thread(has_paused.wait)
        await asyncio.get_running_loop().shutdown_default_executor()
        await commit

    asyncio.run(drain_executor())
    commit = partial(client.run_transaction, write_page)
    thread = threading.Thread(target=operator.call, args=[commit])
    thread.start()
    thread.join()
    assert call_count == 2


def test_interrupted_commit_advances_without_another_call(cluster_file: Path, client) -> None:
    page_id = PageId(file=2**102, block=0)

    def write_page(transaction: Transaction) -> None:
        # The batch exceeds the socket's buffers, so the interrupted call cannot send all of it.
        for _ in range(2000):
            transaction.write_image(page_id, bytes(8192))
        transaction.unchecked_pages.add(page_id)
        pause.enter_context(pause_replicas(cluster_file))
        signal.setitimer(signal.ITIMER_REAL, 2)

    client.run_transaction(lambda transaction: transaction.add_records(bytes(BATCH)))
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    with ExitStack() as pause, pytest.raises(KeyboardInterrupt):
        client.run_transaction(write_page)
    other_client, deadline = Client(cluster_file, timeout=60), time.monotonic() + 60
    while other_client.get_page(page_id) is None:
        assert time.monotonic() < deadline, "the commit is not saved"
