"""Times transfers on shared pages from many processes, in a new file of a running cluster."""

import argparse
import random
import struct
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import accumulate

from surgepage import Batch, Client, PageId, Transaction, Writer, errors

BALANCE = struct.Struct("<q")


def decode_balance(page: bytes | None) -> int:
    return int(BALANCE.unpack_from(page)[0]) if page else 0


def add_transfer(batch: Batch, page_ids: list[PageId], pages: list[bytes | None]) -> Batch:
    cents = random.randint(1, 100_000)
    for page_id, page, change in zip(page_ids, pages, (-cents, cents), strict=True):
        batch.write(page_id, 0, BALANCE.pack(decode_balance(page) + change))
    return batch


def transfer_in_transaction(page_ids: list[PageId], transaction: Transaction) -> int:
    add_transfer(transaction, page_ids, transaction.get_pages(page_ids))
    return transaction.conflict_count


def make_transfer(client: Client, writer: Writer, mode: str, page_ids: list[PageId]) -> int:
    """Return the number of refusals."""
    if mode == "transaction":
        return client.run_transaction(partial(transfer_in_transaction, page_ids))
    refusal_count = 0
    while True:
        position = client.get_saved_position()
        batch = add_transfer(Batch(), page_ids, client.get_pages(page_ids, position))
        try:
            writer.append(batch, expected_start=position if mode == "expected_start" else None)
            return refusal_count
        except errors.PositionMismatchError:
            refusal_count += 1


def run_writer(
    options: argparse.Namespace, file: int, start_time: float
) -> list[tuple[float, int]]:
    """Return the duration and the refusals of each transfer."""
    blocks = random.Random(0).sample(range(options.accounts), options.accounts)
    weights = list(accumulate(rank**-options.skew for rank in range(1, options.accounts + 1)))
    results = []
    with Client(options.cluster) as client, client.open_writer() as writer:
        time.sleep(max(start_time - time.monotonic(), 0))
        while (call_time := time.monotonic()) < start_time + options.seconds:
            page_ids = [PageId(file, b) for b in random.choices(blocks, cum_weights=weights, k=2)]
            if page_ids[0] != page_ids[1]:
                refusal_count = make_transfer(client, writer, options.mode, page_ids)
                results.append((time.monotonic() - call_time, refusal_count))
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster")
    parser.add_argument(
        "--mode", choices=["transaction", "expected_start", "uncoordinated"], default="transaction"
    )
    parser.add_argument("--accounts", type=int, default=10_000)
    parser.add_argument("--skew", type=float, default=0.0, help="the Zipf exponent")
    parser.add_argument("--writers", type=int, default=48)
    parser.add_argument("--seconds", type=float, default=5)
    options, file, start_time = parser.parse_args(), random.getrandbits(64), time.monotonic() + 1.5
    with ProcessPoolExecutor(options.writers) as executor:
        futures = [
            executor.submit(run_writer, options, file, start_time) for _ in range(options.writers)
        ]
        results = sorted(result for future in futures for result in future.result())
    pages = Client(options.cluster).get_pages((file, block) for block in range(options.accounts))
    print(
        f"{len(results) / options.seconds:.0f} transfers/s, "
        f"{sum(count for _, count in results) / len(results):.2f} refusals each, "
        f"p99 {results[len(results) * 99 // 100][0] * 1e3:.1f} ms; "
        f"the balances sum to {sum(map(decode_balance, pages))}"
    )


if __name__ == "__main__":
    main()
