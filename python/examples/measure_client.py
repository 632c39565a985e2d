"""Times the client against a running cluster, whose file 200 it overwrites.

Usage: python measure_client.py CLUSTER_FILE
"""

import asyncio
import random
import sys
import time
from collections import deque
from collections.abc import Awaitable, Callable
from functools import partial

from surgepage import PAGE_SIZE, Batch, Client, PendingAppend, Transaction, aio

FILE = 200
PAGE_COUNT = 1024
BATCH_PAGES = 256
STEP_SECONDS = 2
PAGE_IDS = [(FILE, block) for block in range(BATCH_PAGES)]


def print_rate(name: str, item_count: int, start_time: float, start_cpu_time: float) -> None:
    rate = item_count / (time.perf_counter() - start_time)
    cpu_micros = (time.process_time() - start_cpu_time) * 1e6 / item_count
    print(f"{name:32}{rate:9.0f} /s {cpu_micros:7.1f} us of client CPU")


def add_records(batch: Batch, page_count: int) -> Batch:
    for page_id in PAGE_IDS[:page_count]:
        batch.write(page_id, 0, bytes(100))
    return batch


def check_pages(pages: list[bytes | None], first_block: int) -> None:
    for block, page in enumerate(pages, first_block):
        assert page and page[-1] == block % 256


def measure_step(name: str, operation: Callable[[], object], items_per_call: int = 1) -> None:
    start_time, start_cpu_time = time.perf_counter(), time.process_time()
    item_count = 0
    while time.perf_counter() - start_time < STEP_SECONDS:
        operation()
        item_count += items_per_call
    print_rate(name, item_count, start_time, start_cpu_time)


async def measure_loops(
    name: str, concurrency: int, operation: Callable[[], Awaitable[object]], items_per_call: int = 1
) -> None:
    start_time, start_cpu_time = time.perf_counter(), time.process_time()

    async def run_loop() -> int:
        item_count = 0
        while time.perf_counter() - start_time < STEP_SECONDS:
            await operation()
            item_count += items_per_call
        return item_count

    item_counts = await asyncio.gather(*(run_loop() for _ in range(concurrency)))
    print_rate(f"aio {name}", sum(item_counts), start_time, start_cpu_time)


async def measure_asyncio(cluster_file: str, position: int) -> None:
    async def read_page() -> None:
        block = random.getrandbits(16) % PAGE_COUNT
        page = await client.get_page((FILE, block), position)
        assert page and page[-1] == block % 256

    async def read_batch() -> None:
        check_pages(await client.get_pages(PAGE_IDS, position), 0)

    async def update_pages(transaction: aio.Transaction) -> None:
        check_pages(await transaction.get_pages(PAGE_IDS[:page_count]), 0)
        add_records(transaction, page_count)

    async with aio.Client(cluster_file) as client, await client.open_writer() as writer:
        await measure_loops("get_page, 1 in flight", 1, read_page)
        await measure_loops("get_page, 64 in flight", 64, read_page)
        await measure_loops("get_pages of 256", 1, read_batch, BATCH_PAGES)
        for page_count in (1, BATCH_PAGES):
            append = partial(writer.append, add_records(Batch(), page_count))
            await measure_loops(f"append to {page_count} pages", 1, append)
            run_transaction = partial(client.run_transaction, update_pages)
            await measure_loops(f"transaction on {page_count} pages", 1, run_transaction)


def main(cluster_file: str) -> None:
    client = Client(cluster_file)
    writer = client.open_writer()
    images = Batch()
    for block in range(PAGE_COUNT):
        images.write_image((FILE, block), bytes([block % 256]) * PAGE_SIZE)
    position = writer.append(images).end
    record = Batch().write((FILE, 0), 0, bytes(100))
    pending_appends = deque[PendingAppend]()

    def read_page() -> None:
        block = random.randrange(PAGE_COUNT)
        page = client.get_page((FILE, block), position)
        assert page and page[-1] == block % 256

    def read_batch() -> None:
        first_block = random.randrange(PAGE_COUNT - BATCH_PAGES)
        page_ids = [(FILE, first_block + index) for index in range(BATCH_PAGES)]
        check_pages(client.get_pages(page_ids, position), first_block)

    def update_pages(transaction: Transaction) -> None:
        check_pages(transaction.get_pages(PAGE_IDS[:page_count]), 0)
        add_records(transaction, page_count)

    def append_pipelined() -> None:
        pending_appends.append(writer.submit(record))
        if len(pending_appends) == 64:
            pending_appends.popleft().wait()

    measure_step("get_page, 1 in flight", read_page)
    measure_step("get_pages of 256, for each page", read_batch, BATCH_PAGES)
    measure_step("append, 1 in flight", lambda: writer.append(record))
    measure_step("append, 64 in flight", append_pipelined)
    measure_step("append to 256 pages", partial(writer.append, add_records(Batch(), BATCH_PAGES)))
    for page_count in (1, BATCH_PAGES):
        run_transaction = partial(client.run_transaction, update_pages)
        measure_step(f"transaction on {page_count} pages", run_transaction)
    writer.close()
    asyncio.run(measure_asyncio(cluster_file, client.get_saved_position()))


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    main(sys.argv[1])
