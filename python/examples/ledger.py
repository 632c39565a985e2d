"""A ledger whose transfers are atomic, and whose balances can be audited at any retained position.

Usage: python ledger.py CLUSTER_FILE
"""

import random
import struct
import sys

from surgepage import PAGE_SIZE, Batch, Client, PageId, Writer

LEDGER_FILE = 100
ACCOUNT_COUNT = 100_000
BALANCE = struct.Struct("<q")
ACCOUNTS_PER_PAGE = PAGE_SIZE // BALANCE.size


def locate_account(account: int) -> tuple[PageId, int]:
    """Return the page and the byte offset of the account's balance."""
    block, index = divmod(account, ACCOUNTS_PER_PAGE)
    return PageId(LEDGER_FILE, block), index * BALANCE.size


class Ledger:
    """Double-entry accounts in cents. Balances start at zero, so their sum is always zero."""

    def __init__(self, client: Client, exclusive_writer: Writer) -> None:
        self.client = client
        self.writer = exclusive_writer
        self.position = exclusive_writer.initial_log_end

    def get_balance(self, account: int) -> int:
        page_id, offset = locate_account(account)
        page = self.client.get_page(page_id, self.position)
        return int(BALANCE.unpack_from(page, offset)[0]) if page else 0

    def transfer_cents(self, payer: int, payee: int, cents: int) -> int:
        """Save both sides of a transfer in one batch, and return its position."""
        if payer == payee:
            raise ValueError(f"payer and payee are both account {payer}")
        batch = Batch()
        for account, change in [(payer, -cents), (payee, cents)]:
            batch.write(*locate_account(account), BALANCE.pack(self.get_balance(account) + change))
        # The condition proves that no balance has changed since it was read.
        self.position = self.writer.append(batch, expected_start=self.position).end
        return self.position

    def sum_balances(self, position: int) -> tuple[int, int]:
        """Return the totals of the positive and of the negative balances as of `position`."""
        page_ids = [
            locate_account(first)[0] for first in range(0, ACCOUNT_COUNT, ACCOUNTS_PER_PAGE)
        ]
        pages = b"".join(page or b"" for page in self.client.get_pages(page_ids, position))
        balances = [balance for (balance,) in BALANCE.iter_unpack(pages)]
        return sum(max(cents, 0) for cents in balances), sum(min(cents, 0) for cents in balances)


def main(cluster_file: str) -> None:
    client = Client(cluster_file)
    with client.open_writer(exclusive=True) as writer:
        ledger = Ledger(client, writer)
        lease = client.acquire_lease(ledger.position, duration=600)
        positions = []
        for _ in range(300):
            payer, payee = random.sample(range(ACCOUNT_COUNT), 2)
            positions.append(ledger.transfer_cents(payer, payee, random.randint(1, 100_000)))
    for position in positions[99::100]:
        credits, debits = ledger.sum_balances(position)
        print(f"position {position}: credits {credits}, debits {debits}, sum {credits + debits}")
    client.release_lease(lease)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    main(sys.argv[1])
