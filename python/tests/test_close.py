"""Closing a writer whose batches have failed or are still in flight."""

import os
import signal
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from surgepage import Batch, Client, PageId, errors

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
