"""Checks a history against the documented promises. Each function yields the violations."""

import zlib
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator

from history import Append, History, PageKey, Session

from surgepage import PAGE_SIZE

Versions = list[tuple[int, int | None]]


def check_log(history: History) -> Iterator[str]:
    """Each batch is in the log once, without gaps, and as its writer was told."""
    starts, log_end = dict[bytes, int](), 0
    for start, batch in history.log:
        if start != log_end or starts.setdefault(batch, start) != start:
            yield f"the batch at {start} is repeated or does not follow {log_end}"
        log_end = start + len(batch)
    last_starts = dict[Session, int]()
    for append in history.appends:
        actual = starts.pop(append.batch, None)
        if append.outcome != "unknown" and actual != append.start:
            yield f"a batch was {append.outcome} at {append.start}, but the log has it at {actual}"
        if actual is not None:
            if append.expected_start not in (None, actual):
                yield f"the batch at {actual} had expected_start {append.expected_start}"
            if actual < last_starts.get(append.session, 0):
                yield f"the batch at {actual} is ahead of an earlier one of its writer"
            last_starts[append.session] = actual
    yield from (f"nobody sent the batch at {start}" for start in starts.values())


def list_saved_appends(history: History) -> list[tuple[int, Append]]:
    appends = {append.batch: append for append in history.appends}
    return [(start, appends[batch]) for start, batch in history.log if batch in appends]


def check_fencing(history: History) -> Iterator[str]:
    """No writer saves anything after a later exclusive writer has opened."""
    last_starts = {append.session: start for start, append in list_saved_appends(history)}
    for fence in (session for session in history.sessions if session.is_exclusive):
        for session, start in last_starts.items():
            if session.opened_at < fence.requested_at and start >= fence.initial_log_end:
                yield f"a writer that was fenced at {fence.initial_log_end} saved at {start}"


def check_reads(history: History) -> Iterator[str]:
    """Every page and file size equals a replay of the log up to its position."""
    pages, sizes = dict[PageKey, bytearray](), defaultdict[int, int](int)
    page_versions = defaultdict[PageKey, Versions](lambda: [(0, None)])
    size_versions = defaultdict[int, Versions](lambda: [(0, 0)])
    for start, append in list_saved_appends(history):
        for record in append.records:
            position, (file, block) = start + record.end_in_batch, record.page
            if record.data is None:
                for page in [page for page in pages if page[0] == file and page[1] >= block]:
                    del pages[page]
                    page_versions[page].append((position, None))
                sizes[file] = max((page[1] + 1 for page in pages if page[0] == file), default=0)
            else:
                data = pages.setdefault(record.page, bytearray(PAGE_SIZE))
                data[record.offset : record.offset + len(record.data)] = record.data
                page_versions[record.page].append((position, zlib.crc32(data)))
                sizes[file] = max(sizes[file], block + 1)
            size_versions[file].append((position, sizes[file]))
    for position, page, checksum in history.pages:
        if checksum != find_version(page_versions[page], position):
            yield f"page {page} is wrong at {position}"
    for position, file, size in history.file_sizes:
        if size != (expected := find_version(size_versions[file], position)):
            yield f"file {file} has {size} blocks at {position}; expected {expected}"


def find_version(versions: Versions, position: int) -> int | None:
    return versions[bisect_right(versions, position, key=lambda version: version[0]) - 1][1]
