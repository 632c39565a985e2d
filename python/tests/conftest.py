"""A cluster for the tests. SURGEPAGE_BINARY names the binary, if it is not on PATH."""

import os
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

from surgepage import Client


@pytest.fixture(scope="session")
def cluster_file() -> Iterator[Path]:
    binary = os.environ.get("SURGEPAGE_BINARY", "surgepage")
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run([binary, "dev", "up", "--dir", directory], check=True)
        yield Path(directory, "cluster.toml")
        subprocess.run([binary, "dev", "down", "--dir", directory], check=True)


@pytest.fixture
def client(cluster_file: Path) -> Client:
    return Client(cluster_file, timeout=60)
