"""The first import can happen at any time at which a program runs its own code."""

import subprocess
import sys

import pytest

PROGRAM = """
import atexit, threading

def import_client():
    import surgepage
    print("imported")

def import_after_main_thread():
    threading.main_thread().join()
    import_client()
"""


@pytest.mark.parametrize(
    "statement",
    ["threading.Thread(target=import_after_main_thread).start()", "atexit.register(import_client)"],
)
def test_import_succeeds_after_the_main_thread_has_returned(statement: str) -> None:
    command = [sys.executable, "-c", PROGRAM + statement]
    assert subprocess.check_output(command, text=True, timeout=120) == "imported\n"
