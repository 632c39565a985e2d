"""The Python client of surgepage.

Calls block, release the GIL and may be made from many threads at once. `surgepage.aio` has them
for asyncio.

    client = surgepage.Client("dev/cluster.toml")
    page_id = surgepage.PageId(file=1, block=0)
    with client.open_writer() as writer:
        appended = writer.append(surgepage.Batch().write(page_id, 0, b"hello"))
    page = client.get_page(page_id, appended.end)
"""

from surgepage import _helpers, aio, errors  # noqa: F401
from surgepage._native import (
    PAGE_SIZE,
    Appended,
    Batch,
    Client,
    PendingAppend,
    Subscription,
    Writer,
    list_entries,
)
from surgepage._transaction import Transaction
from surgepage._types import PageChanges, PageId, Truncation
from surgepage.errors import SurgepageError

__all__ = [
    "PAGE_SIZE",
    "Appended",
    "Batch",
    "Client",
    "PageChanges",
    "PageId",
    "PendingAppend",
    "Subscription",
    "SurgepageError",
    "Transaction",
    "Truncation",
    "Writer",
    "aio",
    "errors",
    "list_entries",
]
