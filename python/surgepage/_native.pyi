from collections.abc import Callable, Iterable
from os import PathLike
from types import GenericAlias
from typing import Any, Final, Generic, Self, final

from typing_extensions import Buffer, TypeVar, disjoint_base

from surgepage._transaction import Transaction
from surgepage._types import PageChanges

__all__ = [
    "PAGE_SIZE",
    "Appended",
    "Batch",
    "Client",
    "PendingAppend",
    "Subscription",
    "Writer",
    "list_entries",
]

PAGE_SIZE: Final[int]

_Item = TypeVar("_Item", default=tuple[Appended, bytes])
_Result = TypeVar("_Result")

@final
class Client:
    """Connections to one cluster. A child of `fork` must create its own client."""

    def __new__(
        cls,
        cluster: str | PathLike[str],
        *,
        credential: str | None = None,
        timeout: float = 10.0,
        cache_size: int = 0,
    ) -> Self:
        """Load the configuration file `cluster`. Each call retries for `timeout` seconds.

        Page reads use a cache of `cache_size` bytes, which is exact at every position.
        """

    def get_page(self, page_id: tuple[int, int], position: int | None = None) -> bytes | None:
        """Return the page exactly as of `position`, or None if it is unwritten there.

        The default position is the end of the saved log.
        """

    def get_pages(
        self, page_ids: Iterable[tuple[int, int]], position: int | None = None
    ) -> list[bytes | None]:
        """Read many pages at one position, from all their servers at once."""

    def get_page_versions(
        self, page_ids: Iterable[tuple[int, int]], position: int | None = None
    ) -> list[tuple[bytes | None, int]]:
        """Like `get_pages`, with the position of each page's last change.

        A change before `history` is rounded up, but never past `position`.
        """

    def get_file_size(self, file: int, position: int | None = None) -> int:
        """Return 1 + the highest written block of `file`, or 0 if it has none."""

    def get_saved_position(self) -> int:
        """Return a position at or past every append that was acknowledged before the call."""

    def accept_epoch(self) -> None:
        """Continue after `EpochEndedError`. Discard every page and position that you have kept."""

    def get_status(self) -> dict[str, Any]:
        """Return the state of every node, as `surgepage status --json` prints it."""

    def get_cache_statistics(self) -> dict[str, int]:
        """Return `hit_count`, `miss_count`, `used_bytes`, `feed_bytes` and `feed_position`."""

    def run_transaction(self, function: Callable[[Transaction], _Result]) -> _Result:
        """Call `function`, commit its records atomically, and repeat both after a conflict.

        Transactions are strictly serializable, and the oldest on a page has precedence. `function`
        must have no other effect. Its exception saves nothing, and is raised. After
        OutcomeUnknownError or an interrupt, the transaction may have been saved.
        """

    def close(self) -> None:
        """End the session that transactions share. Deleting the client does the same."""

    def __enter__(self) -> Self: ...
    def __exit__(self, *exception_info: object) -> None: ...
    def open_writer(self, *, exclusive: bool = False) -> Writer:
        """Open a writer. An exclusive one fences every other writer."""

    def acquire_lease(self, position: int, duration: float) -> int:
        """Keep `position` and every later one readable for up to `duration` seconds. Return the id.

        The lease ends sooner at `max_lease_duration` or `max_lease_lag`, or if a worker's memory or
        disk would otherwise slow writers. `renew_lease` then raises LeaseEndedError.
        """

    def renew_lease(self, lease: int, position: int, duration: float) -> int:
        """Move `lease` to `position`, and make it last for `duration` seconds from now."""

    def release_lease(self, lease: int) -> None:
        """End `lease`."""

    def subscribe(self, start: int) -> Subscription:
        """Follow the saved batches that end after the position `start`, with their records."""

    def subscribe_page_changes(self, start: int) -> Subscription[PageChanges]:
        """Follow the ids and positions of the pages that change after the position `start`."""

@final
class Subscription(Generic[_Item]):
    """An iterator over the saved log, without a gap or a repetition."""

    def __class_getitem__(cls, key: object) -> GenericAlias: ...
    def __iter__(self) -> Self: ...
    def __next__(self) -> _Item: ...
    def close(self) -> None:
        """End the iteration, also in another thread that waits."""

    def __enter__(self) -> Self: ...
    def __exit__(self, *exception_info: object) -> None: ...

@final
class Writer:
    """A session that saves batches atomically, exactly once and in the order of submission."""

    @property
    def initial_log_end(self) -> int:
        """The end of the log when the session opened."""

    def append(
        self,
        batch: Batch | Buffer,
        *,
        expected_start: int | None = None,
        unchanged_since: int | None = None,
        read_pages: Iterable[tuple[int, int]] | None = None,
        unchecked_pages: Iterable[tuple[int, int]] | None = None,
    ) -> Appended:
        """Save `batch`, waiting through pushback and outages without a time limit.

        With `expected_start`, the batch is saved only if the log ends there.

        With `unchanged_since`, it is saved only if no page that it writes or that is in
        `read_pages` has changed after that position. Otherwise it raises ConflictError. Written
        pages in `unchecked_pages` are exempt. An empty batch only checks the condition.
        """

    def submit(
        self,
        batch: Batch | Buffer,
        *,
        expected_start: int | None = None,
        unchanged_since: int | None = None,
        read_pages: Iterable[tuple[int, int]] | None = None,
        unchecked_pages: Iterable[tuple[int, int]] | None = None,
    ) -> PendingAppend:
        """Like `append`, but return once the batch is among the 64 that may be in flight."""

    def close(self) -> None:
        """Wait for the submitted batches, within the client's timeout, and end the session.

        It returns only if each batch was saved, or its own `wait` has raised its error. Otherwise
        it raises the first such error, or OutcomeUnknownError if a batch is still in flight at the
        timeout. Any thread or signal handler may call it, also repeatedly.
        """

    def __enter__(self) -> Self: ...
    def __exit__(self, *exception_info: object) -> None: ...

@final
class PendingAppend:
    """A submitted batch."""

    def wait(self, timeout: float | None = None) -> Appended:
        """Return the outcome. After a TimeoutError the batch is still in flight: wait again."""

@final
class Appended:
    """The range of the log that a saved batch occupies."""

    @property
    def start(self) -> int:
        """The end of the log before the batch."""

    @property
    def end(self) -> int:
        """The position at which pages include the whole batch."""

@disjoint_base
class Batch:
    """Records that are saved together. Each method adds to the batch and returns it.

    All but `add_records` add a native record, which a cluster of another format refuses.
    """

    def __new__(cls) -> Self: ...
    def write(self, page_id: tuple[int, int], offset: int, data: Buffer) -> Self:
        """Overwrite the bytes at `offset`. An unwritten page starts as zeros."""

    def write_image(self, page_id: tuple[int, int], image: Buffer) -> Self:
        """Replace the page with PAGE_SIZE bytes."""

    def insert(
        self, page_id: tuple[int, int], key: int, value: Buffer, *, split: bool = False
    ) -> Self:
        """Insert an entry into a slotted page, if it fits.

        With `split`, the upper half of the entries is removed until it fits.
        """

    def delete(self, page_id: tuple[int, int], key: int) -> Self:
        """Remove the first entry with `key` from a slotted page, if there is one."""

    def truncate(self, file: int, block_count: int) -> Self:
        """Remove every page of `file` after the first `block_count`."""

    def add_records(self, records: Buffer) -> Self:
        """Add whole records that are already encoded, as in a custom format."""

    def __len__(self) -> int:
        """Return the encoded size in bytes."""

    def __bytes__(self) -> bytes: ...

def list_entries(page: Buffer) -> list[tuple[int, bytes]]:
    """Return the keys and values of a slotted page, in key order."""
