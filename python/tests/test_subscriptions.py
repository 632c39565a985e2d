"""Ending a subscription that waits on an idle log."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from surgepage import Client

TO_THREAD_PROGRAM = """
import asyncio, sys, threading, surgepage

async def main():
    client = surgepage.Client(sys.argv[1])
    subscription = client.subscribe(client.get_saved_position())
    has_started = threading.Event()
    task = asyncio.create_task(asyncio.to_thread(lambda: (has_started.set(), next(subscription))))
    await asyncio.to_thread(has_started.wait)
    task.cancel()

asyncio.run(main())
"""


def test_idle_subscription_in_a_thread_of_asyncio_lets_the_process_exit(cluster_file: Path) -> None:
    subprocess.run([sys.executable, "-c", TO_THREAD_PROGRAM, cluster_file], check=True, timeout=30)


def test_close_ends_the_iteration_of_another_thread(client: Client) -> None:
    with ThreadPoolExecutor() as executor:
        with client.subscribe(client.get_saved_position()) as subscription:
            batches = executor.submit(list, subscription)
        assert batches.result() == []
