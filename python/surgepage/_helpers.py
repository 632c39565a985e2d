"""The functions that the native module calls."""

import threading
from concurrent.futures.thread import _worker
from importlib import import_module
from json import loads as parse_json
from os import fspath as convert_path
from typing import Any

__all__ = ["check_event_loop", "convert_path", "import_module", "parse_json"]


def check_event_loop() -> None:
    """Raise in a thread of `asyncio.to_thread` whose executor is shutting down.

    `asyncio.run` joins that thread, and an idle subscription would never return. Python has no
    public way to detect this.
    """
    thread: Any = threading.current_thread()
    if getattr(thread, "_target", None) is _worker:
        # The first argument of `_worker` is a weak reference to its executor.
        executor = thread._args[0]()
        if executor and executor._thread_name_prefix == "asyncio" and executor._shutdown:
            raise RuntimeError("the event loop of this thread has shut down its executor")
