"""The client for asyncio."""

import asyncio
import random
import time
from pathlib import Path

import pytest
from test_abandoned_calls import list_ids

import surgepage
from surgepage import Batch, aio, errors


@pytest.mark.parametrize("name", ["Client", "Writer", "PendingAppend", "Transaction"])
def test_class_has_the_calls_of_the_blocking_one(name: str) -> None:
    def list_calls(module: object) -> set[str]:
        return {call for call in dir(getattr(module, name)) if not call.startswith("_")}

    assert list_calls(aio) == list_calls(surgepage)


def test_appends_keep_their_order_in_successive_loops(cluster_file: Path) -> None:
    client, page_id = aio.Client(cluster_file, timeout=60), (random.getrandbits(128), 0)

    async def append_and_read() -> None:
        async with await client.open_writer() as writer:
            batches = [Batch().write(page_id, 0, bytes([value])) for value in range(50)]
            results = await asyncio.gather(*map(writer.append, batches))
            assert sorted(results, key=lambda appended: appended.end) == results
            pages = await asyncio.gather(*(client.get_page(page_id, r.end) for r in results))
            assert [page[0] for page in pages] == list(range(50))
            with pytest.raises(errors.ConflictError) as conflict:
                await (await writer.submit(batches[0], unchanged_since=results[0].end)).wait()
            assert conflict.value.pages == [page_id]

    for _ in range(2):
        asyncio.run(append_and_read())


@pytest.mark.parametrize("run_length", [1, 5, 40])
def test_concurrent_reads_of_two_clients_get_their_own_results(
    cluster_file: Path, run_length: int
) -> None:
    clients, file = (
        [aio.Client(cluster_file, timeout=60) for _ in range(2)],
        random.getrandbits(128),
    )
    batch = Batch()
    for block in range(101):
        batch.write((file, block), 0, bytes([block]))

    async def read_blocks() -> list[bytes | None]:
        async with await clients[0].open_writer() as writer:
            position = (await writer.append(batch)).end
        readers = [clients[block // run_length % 2] for block in range(101)]
        reads = (reader.get_page((file, block), position) for block, reader in enumerate(readers))
        return await asyncio.gather(*reads)

    assert [page and page[0] for page in asyncio.run(read_blocks())] == list(range(101))


def test_appends_keep_their_order_beyond_the_window(cluster_file: Path) -> None:
    async def append_batches() -> list[int]:
        async with await aio.Client(cluster_file, timeout=60).open_writer() as writer:
            batches = [Batch().write((904, block), 0, b"x") for block in range(3000)]
            return [result.end for result in await asyncio.gather(*map(writer.append, batches))]

    ends = asyncio.run(append_batches())
    assert ends == sorted(ends)


def test_concurrent_transactions_lose_no_increment(cluster_file: Path) -> None:
    page_id = (random.getrandbits(128), 0)

    async def increment_counter(transaction: aio.Transaction) -> int:
        count = (await transaction.get_page(page_id) or b"\0")[0] + 1
        transaction.write(page_id, 0, bytes([count]))
        return count

    async def run_transactions() -> list[int]:
        async with aio.Client(cluster_file, timeout=60, cache_size=1 << 20) as client:
            calls = [client.run_transaction(increment_counter) for _ in range(100)]
            return await asyncio.gather(*calls)

    assert sorted(asyncio.run(run_transactions())) == list(range(1, 101))


def test_cancelled_wait_of_a_subscription_loses_no_batch(cluster_file: Path) -> None:
    async def follow_log() -> None:
        client = aio.Client(cluster_file, timeout=60)
        async with await client.open_writer() as writer:
            subscription = client.subscribe(writer.initial_log_end)
            for _ in range(20):
                wait = asyncio.ensure_future(anext(subscription))
                appended = await writer.append(Batch().write((902, 0), 0, b"x"))
                assert (await (anext(subscription) if wait.cancel() else wait))[0] == appended
        last_wait = asyncio.ensure_future(anext(subscription, None))
        await asyncio.sleep(0)
        await subscription.close()
        assert await last_wait is None

    asyncio.run(follow_log())


async def cancel_after_completion(call, is_complete) -> None:
    """Cancel `call` once `is_complete`, but before the loop can deliver its result."""
    task = asyncio.ensure_future(call)
    await asyncio.sleep(0)
    deadline = time.monotonic() + 60
    while not is_complete():
        assert time.monotonic() < deadline
    time.sleep(0.2)
    task.cancel()
    await asyncio.wait([task])


def test_close_reports_the_refusal_of_a_cancelled_append(cluster_file: Path) -> None:
    async def cancel_calls() -> None:
        client, batch = aio.Client(cluster_file, timeout=60), Batch().write((903, 0), 0, b"x")
        for is_submitted in [False, True]:
            writer = await client.open_writer()
            if is_submitted:
                call = (await writer.submit(batch, expected_start=2**60)).wait()
            else:
                call = writer.append(batch, expected_start=2**60)
            task = asyncio.ensure_future(call)
            await asyncio.sleep(0)
            # The refusal arrives while the loop is blocked.
            time.sleep(0.5)
            if task.cancel():
                with pytest.raises(errors.PositionMismatchError):
                    await writer.close()

    asyncio.run(cancel_calls())


def test_cancelled_call_releases_the_lease_that_it_has_acquired(cluster_file: Path) -> None:
    async def cancel_call() -> None:
        client = aio.Client(cluster_file, timeout=60)
        position, known_ids = await client.get_saved_position(), list_ids(cluster_file, "leases")

        def has_new_lease() -> bool:
            return bool(list_ids(cluster_file, "leases") - known_ids)

        await cancel_after_completion(client.acquire_lease(position, 3600), has_new_lease)
        deadline = time.monotonic() + 60
        while has_new_lease():
            assert time.monotonic() < deadline, "the lease remains"
            await asyncio.sleep(0.1)

    asyncio.run(cancel_call())


def test_history_inside_attempts_has_every_acknowledged_append(cluster_file: Path) -> None:
    """Another client extends two files in each batch, just after this client's own commit."""
    files = [random.getrandbits(128) for _ in range(3)]

    async def read_state(transaction: aio.Transaction) -> int:
        pages = await transaction.get_pages([(file, 0) for file in files[:2]])
        sizes = [await client.get_file_size(file, transaction.position) for file in files[:2]]
        assert sizes == [page[0] if page else 0 for page in pages] and sizes[0] == sizes[1]
        return sizes[0]

    async def run_rounds() -> None:
        writer = await aio.Client(cluster_file, timeout=60).open_writer()
        for size in range(1, 200):
            batch = Batch()
            for file in files[:2]:
                batch.write((file, size - 1), 0, b"x").write((file, 0), 0, bytes([size]))
            appends = []

            def write_page(transaction: aio.Transaction, batch=batch, appends=appends) -> None:
                transaction.write((files[2], 0), 0, b"x")
                appends.append(asyncio.ensure_future(writer.append(batch)))

            await client.run_transaction(write_page)
            await asyncio.gather(*appends)
            assert await client.run_transaction(read_state) == size

    client = aio.Client(cluster_file, timeout=60)
    asyncio.run(run_rounds())
