"""Calls that a signal handler interrupts."""

import _thread
import operator
import signal
from collections.abc import Callable

import pytest

from surgepage import Batch, Client


def test_interrupted_subscription_keeps_the_batch_that_arrived_meanwhile(client: Client) -> None:
    # A shell starts a background job with SIGINT ignored.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with client.open_writer() as writer:
        expected = [writer.append(Batch().write((901, 0), 0, b"x")) for _ in range(3)]
    subscription = client.subscribe(expected[0].start)
    assert next(subscription)[0] == expected[0]
    # `map` runs no bytecode between the calls, so the signal is pending during the second.
    calls: list[Callable[[], object]] = [_thread.interrupt_main, subscription.__next__]
    with pytest.raises(KeyboardInterrupt):
        list(map(operator.call, calls))
    assert next(subscription)[0] == expected[1]
