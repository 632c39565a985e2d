"""The plain values of calls."""

from typing import NamedTuple


class PageId(NamedTuple):
    """A 128-bit file id and a 32-bit block number. A plain tuple works in its place."""

    file: int
    block: int


class Truncation(NamedTuple):
    """The removal of every page from `block_count` on, in an inclusive range of files."""

    first_file: int
    last_file: int
    block_count: int


class PageChanges(NamedTuple):
    """Every change after `start`, up to and including `end`, each with its position."""

    start: int
    end: int
    pages: list[tuple[PageId, int]]
    truncations: list[tuple[Truncation, int]]
