"""Every public call under signals, cancellation, daemon threads and the interpreter's exit."""

import subprocess
import sys
from pathlib import Path

import pytest

import surgepage

PROGRAM = Path(__file__).with_name("public_calls.py")


def run_scenario(cluster_file: Path, scenario: str) -> str:
    command = [sys.executable, PROGRAM, cluster_file, scenario]
    return subprocess.check_output(command, text=True, timeout=600)


@pytest.mark.parametrize("name", ["Client", "Writer", "PendingAppend", "Subscription"])
def test_program_makes_every_call(name: str) -> None:
    calls = [call for call in dir(getattr(surgepage, name)) if not call.startswith("_")]
    assert [call for call in calls if f".{call}" not in PROGRAM.read_text()] == []


@pytest.mark.parametrize("scenario", ["run_with_signals", "run_with_cancellation"])
def test_interruption_loses_no_item_and_repeats_no_batch(own_cluster_file: Path, scenario) -> None:
    run_scenario(own_cluster_file, scenario)


def test_daemon_threads_do_not_crash_the_exit(own_cluster_file: Path) -> None:
    for _ in range(8):
        run_scenario(own_cluster_file, "run_in_daemon_threads")


def test_calls_work_during_the_exit(own_cluster_file: Path) -> None:
    assert run_scenario(own_cluster_file, "run_at_exit") == "complete\n" * 2
