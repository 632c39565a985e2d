"""The id of a page."""

from typing import NamedTuple


class PageId(NamedTuple):
    """A 128-bit file id and a 32-bit block number. A plain tuple works in its place."""

    file: int
    block: int
