"""Checks the promises that `surgepage bench` leaves out, while you inject faults from outside.

It covers fencing, conditional appends, refusals, subscriptions, truncation, file sizes and leases.
The cluster must be new, and have no other writer. The exit status is 1 for a violation.

Usage: python python/promise_check CLUSTER_FILE SECONDS
"""

import sys
import time
from collections import Counter
from collections.abc import Callable
from threading import Event, Thread

from checks import check_fencing, check_log, check_reads
from clients import PAGES, Clients
from history import History

from surgepage import Client


def start_thread(step: Callable[[], None], is_stopped: Event, history: History) -> Thread:
    def repeat_step() -> None:
        while not is_stopped.is_set():
            try:
                step()
            except Exception as error:
                if not getattr(error, "is_retryable", False):
                    history.violations.append(f"{step.__name__} failed: {error!r}")
                    return

    thread = Thread(target=repeat_step, daemon=True)
    thread.start()
    return thread


def record_history(cluster_file: str, seconds: float) -> History:
    history, is_stopped = History(), Event()
    clients = Clients(Client(cluster_file), history)
    subscriber = start_thread(clients.follow_log, Event(), history)
    steps = [clients.run_writer_session] * 3 + [clients.read_newest, clients.read_under_lease]
    threads = [start_thread(step, is_stopped, history) for step in steps]
    time.sleep(seconds)
    is_stopped.set()
    for thread in threads:
        thread.join()
    clients.client = Client(cluster_file, timeout=120)
    log_end = clients.client.get_saved_position()
    clients.read_pages(PAGES, log_end)
    while clients.subscribed_position < log_end and subscriber.is_alive():
        time.sleep(0.1)
    return history


def main(cluster_file: str, seconds: float) -> int:
    history = record_history(cluster_file, seconds)
    violations = history.violations
    for check in (check_log, check_fencing, check_reads):
        violations.extend(check(history))
    print(
        f"Checked appends {dict(Counter(append.outcome for append in history.appends))}, "
        f"{len(history.sessions)} writers, {len(history.pages)} pages, "
        f"{len(history.file_sizes)} file sizes and {len(history.leased_positions)} leases: "
        f"{len(violations)} violations",
        *violations[:20],
        sep="\n",
    )
    return bool(violations)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    sys.exit(main(sys.argv[1], float(sys.argv[2])))
