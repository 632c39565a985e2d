"""The client for asyncio. It has the calls of `surgepage.Client`, whose docstrings apply.

One thread does all I/O without the GIL, and wakes the event loop once for many results.
A cancelled `append`, `submit` or `run_transaction` may still be saved.

    async with surgepage.aio.Client("dev/cluster.toml") as client:
        async with await client.open_writer() as writer:
            appended = await writer.append(surgepage.Batch().write((1, 0), 0, b"hello"))
        page = await client.get_page((1, 0), appended.end)
"""

# The native objects return futures here, which their stub does not describe.
# mypy: disable-error-code="no-any-return"

from collections.abc import Awaitable, Callable, Iterable
from inspect import isawaitable
from itertools import count
from os import PathLike
from typing import TYPE_CHECKING, Any, Generic, Self, TypeVar

from surgepage import _native
from surgepage._native import Appended, Batch
from surgepage._transaction import BaseTransaction
from surgepage._types import PageChanges

if TYPE_CHECKING:
    from typing_extensions import Buffer

__all__ = ["Client", "PendingAppend", "Subscription", "Transaction", "Writer"]

_Item = TypeVar("_Item")
_Result = TypeVar("_Result")
_PageIds = Iterable[tuple[int, int]]


class _Wrapper:
    def __init__(self, native: object) -> None:
        self._native: Any = native


class Transaction(BaseTransaction):
    """One attempt of `Client.run_transaction`: a snapshot, and a `Batch` to commit."""

    async def get_page(self, page_id: tuple[int, int]) -> bytes | None:
        return await self._attempt.get_page(self, page_id)

    async def get_pages(self, page_ids: _PageIds) -> list[bytes | None]:
        return await self._attempt.get_pages(self, page_ids)


class Subscription(_Wrapper, Generic[_Item]):
    """An asynchronous iterator over the log. A cancelled wait loses no item."""

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> _Item:
        while await self._native._wait_for_item():
            if (item := self._native._taken_item) is not None:
                return item
        raise StopAsyncIteration

    async def close(self) -> None:
        self._native.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()


class PendingAppend(_Wrapper):
    """A submitted batch."""

    async def wait(self, timeout: float | None = None) -> Appended:
        return (await self._native.wait(timeout)).result


class Writer(_Wrapper):
    """A session that saves batches atomically, exactly once and in the order of its calls."""

    @property
    def initial_log_end(self) -> int:
        return self._native.initial_log_end

    async def append(
        self,
        batch: "Batch | Buffer",
        *,
        expected_start: int | None = None,
        unchanged_since: int | None = None,
        read_pages: _PageIds | None = None,
        unchecked_pages: _PageIds | None = None,
    ) -> Appended:
        delivery = await self._native.append(
            batch,
            expected_start=expected_start,
            unchanged_since=unchanged_since,
            read_pages=read_pages,
            unchecked_pages=unchecked_pages,
        )
        return delivery.result

    async def submit(
        self,
        batch: "Batch | Buffer",
        *,
        expected_start: int | None = None,
        unchanged_since: int | None = None,
        read_pages: _PageIds | None = None,
        unchecked_pages: _PageIds | None = None,
    ) -> PendingAppend:
        pending = await self._native.submit(
            batch,
            expected_start=expected_start,
            unchanged_since=unchanged_since,
            read_pages=read_pages,
            unchecked_pages=unchecked_pages,
        )
        return PendingAppend(pending)

    async def close(self) -> None:
        await self._native.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self._native.__exit__(*exception_info)


class Client(_Wrapper):
    """Connections to one cluster, which the first call opens. Any event loop may use them."""

    def __init__(
        self,
        cluster: str | PathLike[str],
        *,
        credential: str | None = None,
        timeout: float = 10.0,
        cache_size: int = 0,
    ) -> None:
        native_class: Any = _native.Client
        super().__init__(native_class._create_for_asyncio(cluster, credential, timeout, cache_size))

    async def get_page(self, page_id: tuple[int, int], position: int | None = None) -> bytes | None:
        return await self._native.get_page(page_id, position)

    async def get_pages(
        self, page_ids: _PageIds, position: int | None = None
    ) -> list[bytes | None]:
        return await self._native.get_pages(page_ids, position)

    async def get_page_versions(
        self, page_ids: _PageIds, position: int | None = None
    ) -> list[tuple[bytes | None, int]]:
        return await self._native.get_page_versions(page_ids, position)

    async def get_file_size(self, file: int, position: int | None = None) -> int:
        return await self._native.get_file_size(file, position)

    async def get_saved_position(self) -> int:
        return await self._native.get_saved_position()

    async def accept_epoch(self) -> None:
        await self._native.accept_epoch()

    async def get_status(self) -> dict[str, Any]:
        return await self._native.get_status()

    def get_cache_statistics(self) -> dict[str, int]:
        return self._native.get_cache_statistics()

    async def open_writer(self, *, exclusive: bool = False) -> Writer:
        return Writer(await self._native.open_writer(exclusive=exclusive))

    async def run_transaction(
        self, function: Callable[[Transaction], Awaitable[_Result]]
    ) -> _Result:
        run, attempt_indexes = self._native._begin_transaction(), count()
        while True:
            transaction = Transaction._create(await run.start_attempt(), next(attempt_indexes))
            try:
                returned = function(transaction)
                result: Any = await returned if isawaitable(returned) else returned
            except Exception:
                if await transaction._finish(False) is not None:
                    raise
            else:
                transaction.commit_position = await transaction._finish(True)
                if transaction.commit_position is not None:
                    return result

    async def acquire_lease(self, position: int, duration: float) -> int:
        return (await self._native.acquire_lease(position, duration)).result

    async def renew_lease(self, lease: int, position: int, duration: float) -> int:
        return await self._native.renew_lease(lease, position, duration)

    async def release_lease(self, lease: int) -> None:
        await self._native.release_lease(lease)

    def subscribe(self, start: int) -> Subscription[tuple[Appended, bytes]]:
        return Subscription(self._native.subscribe(start))

    def subscribe_page_changes(self, start: int) -> Subscription[PageChanges]:
        return Subscription(self._native.subscribe_page_changes(start))

    async def close(self) -> None:
        await self._native.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()
