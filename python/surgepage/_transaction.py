"""The argument of a transaction's function, and the loop of `Client.run_transaction`."""

from collections.abc import Callable, Iterable
from itertools import count
from typing import Any, Self, TypeVar, cast

from surgepage._native import Batch

Result = TypeVar("Result")


class BaseTransaction(Batch):
    """One attempt of a transaction. The methods of `Batch` add the records to commit."""

    conflict_count: int
    """How many attempts have preceded this one."""
    commit_position: int | None
    """After the commit, a position at which the pages are as the transaction has left them."""
    unchecked_pages: set[tuple[int, int]]
    """Add the written pages whose operations commute. They are checked only if they are read."""
    _attempt: Any

    @property
    def position(self) -> int:
        """The position of the snapshot, at which the client can read file sizes and versions."""
        return cast("int", self._attempt.get_position())

    @classmethod
    def _create(cls, attempt: Any, conflict_count: int) -> Self:  # noqa: ANN401
        transaction = cls()
        transaction._attempt = attempt
        transaction.conflict_count, transaction.commit_position = conflict_count, None
        transaction.unchecked_pages = set()
        return transaction

    def _finish(self, should_commit: bool) -> Any:  # noqa: ANN401
        return self._attempt.finish(self, self.unchecked_pages, should_commit)


class Transaction(BaseTransaction):
    """One attempt of `Client.run_transaction`: a snapshot, and a `Batch` to commit."""

    def get_page(self, page_id: tuple[int, int]) -> bytes | None:
        """Return the page in the snapshot, with this transaction's records applied."""
        return cast("bytes | None", self._attempt.get_page(self, page_id))

    def get_pages(self, page_ids: Iterable[tuple[int, int]]) -> list[bytes | None]:
        """Like `get_page`, for many pages at once."""
        return cast("list[bytes | None]", self._attempt.get_pages(self, page_ids))


def run_attempts(run: Any, function: Callable[[Transaction], Result]) -> Result:  # noqa: ANN401
    """Call `function` until the native `run` needs no further attempt."""
    attempt_indexes = count()
    while True:
        transaction = Transaction._create(run.start_attempt(), next(attempt_indexes))
        try:
            result = function(transaction)
            if hasattr(result, "__await__"):
                raise TypeError("the function is asynchronous; use surgepage.aio.Client")
        except Exception:
            if transaction._finish(False) is not None:
                raise
        else:
            transaction.commit_position = transaction._finish(True)
            if transaction.commit_position is not None:
                return result
