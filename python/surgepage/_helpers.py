"""The functions that the native module calls."""

import sys
import threading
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
    # Importing it fails after the main thread has returned. Without it, no executor exists.
    worker = getattr(sys.modules.get("concurrent.futures.thread"), "_worker", None)
    if worker is not None and getattr(thread, "_target", None) is worker:
        # The first argument of `_worker` is a weak reference to its executor.
        executor = thread._args[0]()
        if executor and executor._thread_name_prefix == "asyncio" and executor._shutdown:
            raise RuntimeError("the event loop of this thread has shut down its executor")
