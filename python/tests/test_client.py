"""The installed package against a real cluster."""

import os
import signal
import subprocess
import sys
from array import array
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from surgepage import PAGE_SIZE, Batch, Client, PageId, errors, list_entries


def test_page_is_exact_at_each_position(client: Client) -> None:
    page_id = PageId(file=2**127, block=5)
    with client.open_writer() as writer:
        first = writer.append(Batch().write_image(page_id, b"a" * PAGE_SIZE))
        second = writer.append(bytes(Batch().write(page_id, 1, bytearray(b"b"))))
        writer.append(Batch().truncate(page_id.file, 0))
    assert client.get_page(page_id, first.start) is None
    assert client.get_page(page_id, first.end) == b"a" * PAGE_SIZE
    assert client.get_page(page_id, second.end) == b"ab".ljust(PAGE_SIZE, b"a")
    assert client.get_page(page_id) is None
    assert client.get_file_size(page_id.file, second.end) == 6


def test_data_is_the_memory_of_any_buffer() -> None:
    balances = array("q", [1, 2])
    expected = Batch().write((1, 0), 0, balances.tobytes()).insert((1, 1), 7, balances.tobytes())
    batch = Batch().write((1, 0), 0, balances).insert((1, 1), 7, memoryview(balances))
    assert bytes(batch) == bytes(expected)
    with pytest.raises(TypeError, match="bytes-like"):
        batch.write((1, 0), 0, [1, 2])  # type: ignore[arg-type]


def test_pipelined_batches_keep_their_order(client: Client) -> None:
    batches = [Batch().insert((2, 0), 7, bytes([index])) for index in range(200)]
    with client.open_writer() as writer:
        pending_appends = [writer.submit(batch) for batch in batches]
        writer.append(Batch().delete((2, 0), 7))
    assert list_entries(client.get_page((2, 0)) or b"") == [
        (7, bytes([index])) for index in range(1, 200)
    ]
    first = pending_appends[0].wait()
    assert pending_appends[0].wait(timeout=0) == first
    assert next(client.subscribe(first.start)) == (first, bytes(batches[0]))


def test_threads_share_a_client(client: Client) -> None:
    def check_file(file: int) -> None:
        batch = Batch()
        for block in range(300):
            batch.write((file, block), 0, f"{file}:{block}".encode())
        pages = client.get_pages(((file, block) for block in range(300)), writer.append(batch).end)
        assert pages == [f"{file}:{block}".encode().ljust(PAGE_SIZE, b"\0") for block in range(300)]

    with client.open_writer() as writer, ThreadPoolExecutor(8) as pool:
        list(pool.map(check_file, range(10, 26)))


def test_errors_have_types_and_fields(client: Client, cluster_file: Path) -> None:
    batch = Batch().write((3, 0), 0, b"a")
    with client.open_writer() as old_writer, client.open_writer(exclusive=True) as writer:
        with pytest.raises(errors.FencedError):
            old_writer.append(batch)
        with pytest.raises(errors.PositionMismatchError) as mismatch:
            writer.append(batch, expected_start=2**60)
        assert mismatch.value.log_end == writer.initial_log_end
        with pytest.raises(errors.InvalidRequestError, match="header"):
            writer.append(b"junk")
        assert writer.append(batch).start == writer.initial_log_end
    with pytest.raises(errors.NotYetReceivedError) as refusal:
        Client(cluster_file, timeout=3).get_page((3, 0), 2**60)
    assert refusal.value.is_retryable
    with pytest.raises(ValueError, match="8193"):
        Batch().write((3, 0), PAGE_SIZE, b"a")
    with pytest.raises(errors.ConfigError, match="missing"):
        Client(cluster_file.with_name("missing"))


def test_close_reports_a_refused_batch_that_nobody_waited_for(client: Client) -> None:
    with pytest.raises(errors.PositionMismatchError), client.open_writer() as writer:
        writer.submit(Batch().write((3, 1), 0, b"a"), expected_start=2**60)


def test_signal_interrupts_a_waiting_call(client: Client) -> None:
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    with pytest.raises(KeyboardInterrupt):
        signal.setitimer(signal.ITIMER_REAL, 0.2)
        next(client.subscribe(client.get_saved_position()))


def test_forked_child_cannot_disturb_its_parent(cluster_file: Path) -> None:
    client = Client(cluster_file, timeout=60)
    position = client.get_saved_position()
    if (child := os.fork()) == 0:
        try:
            client.get_saved_position()
        except RuntimeError:
            del client
            os._exit(Client(cluster_file, timeout=60).get_saved_position() != position)
        finally:
            os._exit(1)
    assert os.waitpid(child, 0)[1] == 0
    assert client.get_saved_position() == position


def test_status_lists_every_node(client: Client) -> None:
    status = client.get_status()
    assert (len(status["log_replicas"]), len(status["page_servers"])) == (3, 2)


def test_ledger_example_balances(cluster_file: Path) -> None:
    example = Path(__file__).parents[1] / "examples/ledger.py"
    output = subprocess.check_output([sys.executable, example, cluster_file], text=True)
    assert output.count("sum 0\n") == 3
    assert "credits 0" not in output
