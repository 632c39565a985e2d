"""Times the client against a running cluster, whose file 200 it overwrites.

Usage: python measure_client.py CLUSTER_FILE
"""

import random
import sys
import time
from collections import deque
from collections.abc import Callable

from surgepage import PAGE_SIZE, Batch, Client, PendingAppend

FILE = 200
PAGE_COUNT = 1024
BATCH_PAGES = 64
STEP_SECONDS = 2


def measure_step(name: str, operation: Callable[[], object], items_per_call: int = 1) -> None:
    start_time, start_cpu_time = time.perf_counter(), time.process_time()
    item_count = 0
    while (elapsed := time.perf_counter() - start_time) < STEP_SECONDS:
        operation()
        item_count += items_per_call
    cpu_micros = (time.process_time() - start_cpu_time) * 1e6 / item_count
    print(f"{name:32}{item_count / elapsed:9.0f} /s {cpu_micros:7.1f} us of client CPU")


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
        for block, page in enumerate(client.get_pages(page_ids, position), first_block):
            assert page and page[-1] == block % 256

    def append_pipelined() -> None:
        pending_appends.append(writer.submit(record))
        if len(pending_appends) == 64:
            pending_appends.popleft().wait()

    measure_step("get_page, 1 in flight", read_page)
    measure_step("get_pages of 64, for each page", read_batch, BATCH_PAGES)
    measure_step("append, 1 in flight", lambda: writer.append(record))
    measure_step("append, 64 in flight", append_pipelined)
    writer.close()


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    main(sys.argv[1])
