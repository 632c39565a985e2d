"""What the clients sent and got back. Threads only append to its lists."""

from dataclasses import dataclass, field
from typing import Literal

PageKey = tuple[int, int]


@dataclass(frozen=True)
class Record:
    """A write of `data` at `offset` or, without data, a truncation at the page."""

    page: PageKey
    offset: int
    data: bytes | None
    end_in_batch: int


@dataclass(frozen=True, eq=False)
class Session:
    """A writer. Its times are those before and after the call that opened it."""

    is_exclusive: bool
    initial_log_end: int
    requested_at: float
    opened_at: float


@dataclass
class Append:
    session: Session
    batch: bytes
    records: list[Record]
    expected_start: int | None
    outcome: Literal["unknown", "refused", "saved"] = "unknown"
    start: int | None = None


@dataclass
class History:
    sessions: list[Session] = field(default_factory=list)
    appends: list[Append] = field(default_factory=list)
    # The start and the bytes of each batch that a subscription returned.
    log: list[tuple[int, bytes]] = field(default_factory=list)
    # A position, a page, and its CRC-32 unless it was absent.
    pages: list[tuple[int, PageKey, int | None]] = field(default_factory=list)
    # A position, a file and its block count.
    file_sizes: list[tuple[int, int, int]] = field(default_factory=list)
    # The positions that were still readable at the end of their lease.
    leased_positions: list[int] = field(default_factory=list)
    violations: list[str] = field(default_factory=list)
