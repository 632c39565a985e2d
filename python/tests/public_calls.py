"""Makes every public call under one kind of disturbance. Usage: CLUSTER_FILE SCENARIO"""

import asyncio
import atexit
import inspect
import os
import random
import signal
import sys
import threading
import time
from collections import Counter
from contextlib import suppress
from itertools import count, islice
from pathlib import Path

import surgepage
from surgepage import Batch, aio, errors

CLUSTER_FILE = Path(sys.argv[1])
FILE = random.getrandbits(128)
PAGE_COUNT = 200
ROUND_COUNT = 60


class Interrupt(BaseException):
    """The exception of the signal handler."""


async def resolve(value):
    return await value if inspect.isawaitable(value) else value


def run_without_loop(coroutine):
    """Run a coroutine of blocking calls."""
    with suppress(StopIteration):
        coroutine.send(None)
        raise AssertionError("a blocking call has suspended its coroutine")


def generate_page_ids():
    for block in range(3):
        # It releases the GIL inside the call that iterates.
        time.sleep(0)
        yield FILE, block


def create_batch(call_id):
    batch = Batch().add_records(bytes(Batch().write((FILE, 0), 0, b"<%d>" % call_id)))
    for block in range(1, PAGE_COUNT):
        batch.write((FILE, block), 0, bytearray(1))
    return batch


class Calls:
    """Each `call_` method works with the blocking client and with that of asyncio."""

    def __init__(self, module):
        self.module, self.id_sequence, self.acknowledged_ids = module, count(), []
        self.client = module.Client(CLUSTER_FILE, timeout=60, cache_size=1 << 20)

    async def open_writer(self):
        self.writer = await resolve(self.client.open_writer())
        self.start = self.writer.initial_log_end
        await self.call_append()

    def list_calls(self):
        return [getattr(self, name) for name in dir(self) if name.startswith("call_")]

    async def call_constructor(self):
        await resolve(self.module.Client(CLUSTER_FILE, timeout=60).close())

    async def call_reads(self):
        position = await resolve(self.client.get_saved_position())
        await resolve(self.client.get_page((FILE, 0)))
        await resolve(self.client.get_pages(generate_page_ids(), position))
        await resolve(self.client.get_page_versions(generate_page_ids()))
        assert await resolve(self.client.get_file_size(FILE)) == PAGE_COUNT

    async def call_status(self):
        await resolve(self.client.get_status())
        self.client.get_cache_statistics()

    async def call_accept_epoch(self):
        await resolve(self.client.accept_epoch())

    async def call_leases(self):
        position = await resolve(self.client.get_saved_position())
        lease = await resolve(self.client.acquire_lease(position, 100))
        await resolve(self.client.renew_lease(lease, position, 1))
        with suppress(errors.LeaseEndedError):
            await resolve(self.client.release_lease(lease))

    async def call_append(self):
        await resolve(self.writer.append(create_batch(call_id := next(self.id_sequence))))
        self.acknowledged_ids.append(call_id)

    async def call_submit(self):
        pending = await resolve(self.writer.submit(create_batch(call_id := next(self.id_sequence))))
        await resolve(pending.wait())
        self.acknowledged_ids.append(call_id)

    async def call_refused_append(self):
        writer = await resolve(self.client.open_writer())
        with suppress(errors.ConflictError):
            condition = {"unchanged_since": self.start, "read_pages": generate_page_ids()}
            await resolve(writer.append(create_batch(-1), **condition))
        await resolve(writer.close())

    async def call_transaction(self):
        call_id = next(self.id_sequence)

        async def change_pages(transaction):
            await resolve(transaction.get_page((FILE, PAGE_COUNT)))
            await resolve(transaction.get_pages([(FILE, PAGE_COUNT)]))
            transaction.write((FILE ^ 1, call_id), 0, b"<%d>" % call_id)

        def change_pages_blocking(transaction):
            run_without_loop(change_pages(transaction))

        function = change_pages if self.module is aio else change_pages_blocking
        await resolve(self.client.run_transaction(function))
        self.acknowledged_ids.append(call_id)

    async def call_subscriptions(self):
        for subscribe in [self.client.subscribe, self.client.subscribe_page_changes]:
            subscription = subscribe(self.start)
            await resolve((anext if self.module is aio else next)(subscription))
            await resolve(subscription.close())

    async def check_log(self):
        """Check that no batch is saved twice, and that each acknowledged one is saved."""
        await resolve(self.writer.close())
        await resolve(self.client.close())
        client, saved_ids = surgepage.Client(CLUSTER_FILE, timeout=60), Counter()
        end = client.get_saved_position()
        for appended, records in client.subscribe(self.start):
            call_ids = range(-1, next(self.id_sequence))
            saved_ids.update(call_id for call_id in call_ids if b"<%d>" % call_id in records[:80])
            if appended.end >= end:
                break
        assert set(saved_ids.values()) == {1} and -1 not in saved_ids, saved_ids
        assert set(self.acknowledged_ids) <= set(saved_ids)
        return end


def run_interrupted(function):
    """Call `function`, which a signal interrupts after a random time of about 1 ms."""

    def raise_interrupt(*_):
        if is_armed:
            raise Interrupt

    is_armed = True
    signal.signal(signal.SIGALRM, raise_interrupt)
    try:
        signal.setitimer(signal.ITIMER_REAL, 1e-5 * 3000 ** random.random())
        function()
        is_armed = False
    except Interrupt:
        pass
    signal.setitimer(signal.ITIMER_REAL, 0)


def check_ranges(items, start, end):
    ranges = [item if isinstance(item, surgepage.PageChanges) else item[0] for item in items]
    assert [item.start for item in ranges] == [start] + [item.end for item in ranges[:-1]]
    return bool(ranges) and ranges[-1].end >= end


def run_with_signals():
    calls = Calls(surgepage)
    run_without_loop(calls.open_writer())
    subscriptions = [
        calls.client.subscribe(calls.start),
        calls.client.subscribe_page_changes(calls.start),
    ]
    item_lists = [[], []]
    for _ in range(ROUND_COUNT):
        for call in calls.list_calls():
            run_interrupted(lambda call=call: run_without_loop(call()))
        run_without_loop(calls.call_append())
        end = calls.client.get_saved_position()
        for subscription, items in zip(subscriptions, item_lists, strict=True):
            while not (items and check_ranges(items, calls.start, end)):
                # No bytecode runs between the call's return and the item's storage.
                run_interrupted(lambda: items.extend(islice(subscription, 1)))  # noqa: B023
    run_without_loop(calls.check_log())


async def run_cancelled(coroutine):
    """Cancel `coroutine` after a few iterations of a loop that other callbacks block."""
    task = asyncio.ensure_future(coroutine)
    for _ in range(random.randrange(12)):
        await asyncio.sleep(0)
        time.sleep(random.choice([0, 0.001, 0.003]))
    task.cancel()
    with suppress(asyncio.CancelledError):
        await task


async def run_with_cancellation():
    calls = Calls(aio)
    await calls.open_writer()
    for _ in range(ROUND_COUNT):
        await asyncio.gather(*(run_cancelled(call()) for call in calls.list_calls()))
    end = await calls.check_log()

    async def store_item(subscription, items):
        items.append(await anext(subscription))

    for subscribe in [calls.client.subscribe, calls.client.subscribe_page_changes]:
        subscription, items = subscribe(calls.start), []
        while not (items and check_ranges(items, calls.start, end)):
            await run_cancelled(store_item(subscription, items))


def run_in_daemon_threads():
    """Exit while a thread repeats each call."""

    async def repeat_call(call, has_run):
        while True:
            with suppress(errors.SurgepageError):
                await call()
            has_run.set()

    sys.setswitchinterval(1e-5)
    events = []
    for module, run in [(surgepage, run_without_loop), (aio, asyncio.run)]:
        calls = Calls(module)
        run(calls.open_writer())
        for call in calls.list_calls():
            events.append(threading.Event())
            threading.Thread(target=run, args=[repeat_call(call, events[-1])], daemon=True).start()
    assert all(event.wait(120) for event in events)


def run_at_exit():
    """Make each call in an `atexit` handler, and in a destructor once imports have ended."""
    calls = Calls(surgepage)
    run_without_loop(calls.open_writer())

    def make_calls(write=os.write):
        for call in calls.list_calls():
            run_without_loop(call())
        write(1, b"complete\n")

    class Finalizer:
        def __del__(self):
            make_calls()

    atexit.register(make_calls)
    return Finalizer()


if inspect.iscoroutine(result := globals()[sys.argv[2]]()):
    asyncio.run(result)
