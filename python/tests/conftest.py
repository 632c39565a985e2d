"""A cluster for the tests. SURGEPAGE_BINARY names the binary, if it is not on PATH."""

import os
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

from surgepage import Client


def run_cluster() -> Iterator[Path]:
    binary = os.environ.get("SURGEPAGE_BINARY", "surgepage")
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run([binary, "dev", "up", "--dir", directory], check=True)
        yield Path(directory, "cluster.toml")
        subprocess.run([binary, "dev", "down", "--dir", directory], check=True)


@pytest.fixture(scope="session")
def cluster_file() -> Iterator[Path]:
    yield from run_cluster()


@pytest.fixture
def own_cluster_file() -> Iterator[Path]:
    """A cluster for a test that leaves sessions, leases or batches in flight."""
    yield from run_cluster()


@pytest.fixture
def client(cluster_file: Path) -> Client:
    return Client(cluster_file, timeout=60)
