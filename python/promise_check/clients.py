"""The client threads. Each method is one step, which a thread repeats until the run ends."""

import random
import time
import zlib
from contextlib import suppress

from history import Append, History, PageKey, Record, Session

from surgepage import PAGE_SIZE, Batch, Client, Writer, errors

FILES = range(1, 5)
# The stride spreads a file's pages over shards.
PAGES = [(file, block) for file in FILES for block in range(0, 1100, 11)]
REFUSALS = (errors.FencedError, errors.AbortedError, errors.PositionMismatchError)
LEASE_HOLD_SECONDS = 15


def generate_batch() -> tuple[bytes, list[Record]]:
    """The first record's random data makes the batch unique."""
    batch, records = Batch(), list[Record]()
    for index in range(random.randint(1, 8)):
        page, data = random.choice(PAGES), random.randbytes(random.choice([16, 100, 3000]))
        offset = random.randrange(PAGE_SIZE - len(data))
        if index > 0 and random.random() < 0.002:
            records.append(Record(page, 0, None, len(batch.truncate(*page))))
        else:
            records.append(Record(page, offset, data, len(batch.write(page, offset, data))))
    return bytes(batch), records


class Clients:
    def __init__(self, client: Client, history: History) -> None:
        self.client, self.history = client, history
        self.saved_position = self.subscribed_position = 0
        self.subscription = client.subscribe(0)

    def run_writer_session(self) -> None:
        is_exclusive = random.random() < 0.15
        time.sleep(random.uniform(0, 0.3))
        requested_at = time.monotonic()
        with (
            suppress(errors.FencedError),
            self.client.open_writer(exclusive=is_exclusive) as writer,
        ):
            session = Session(is_exclusive, writer.initial_log_end, requested_at, time.monotonic())
            self.history.sessions.append(session)
            for _ in range(random.randint(1, 60)):
                self.append_pipelined(writer, session)
                time.sleep(0.01)

    def append_pipelined(self, writer: Writer, session: Session) -> None:
        pending_appends, log_end = [], self.saved_position
        is_conditional = random.random() < 0.2
        for _ in range(random.randint(1, 8)):
            append = Append(session, *generate_batch(), log_end if is_conditional else None)
            self.history.appends.append(append)
            log_end += len(append.batch)
            pending = writer.submit(append.batch, expected_start=append.expected_start)
            pending_appends.append((append, pending))
        for append, pending in pending_appends:
            try:
                appended = pending.wait()
            except REFUSALS:
                append.outcome = "refused"
            except errors.OutcomeUnknownError:
                continue
            else:
                append.outcome, append.start = "saved", appended.start
                self.saved_position = max(self.saved_position, appended.end)

    def follow_log(self) -> None:
        appended, batch = next(self.subscription)
        self.history.log.append((appended.start, batch))
        self.subscribed_position = appended.end

    def read_newest(self) -> None:
        acknowledged = self.saved_position
        position = self.client.get_saved_position()
        if position < acknowledged:
            self.history.violations.append(f"saved position {position} after {acknowledged}")
        # During a fault, the position can leave `history` before it is read.
        with suppress(errors.TooOldError):
            self.read_pages(random.sample(PAGES, 8), max(position - random.randrange(9000), 0))
        time.sleep(0.005)

    def read_under_lease(self) -> None:
        position = self.client.get_saved_position()
        try:
            lease = self.client.acquire_lease(position, duration=600)
        except errors.TooOldError:
            return
        deadline = time.monotonic() + LEASE_HOLD_SECONDS
        while True:
            time.sleep(0.5)
            with suppress(errors.UnavailableError, errors.NotYetReceivedError):
                self.read_pages(PAGES, position)
                if time.monotonic() > deadline:
                    break
            if time.monotonic() > deadline + 120:
                raise TimeoutError(f"leased position {position} stayed unreadable")
        self.history.leased_positions.append(position)
        self.client.release_lease(lease)

    def read_pages(self, pages: list[PageKey], position: int) -> None:
        for page, data in zip(pages, self.client.get_pages(pages, position), strict=True):
            self.history.pages.append((position, page, zlib.crc32(data) if data else None))
        file = random.choice(FILES)
        self.history.file_sizes.append((position, file, self.client.get_file_size(file, position)))
