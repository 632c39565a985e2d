"""The client for asyncio."""

import asyncio
import random
from pathlib import Path

import pytest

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
