"""C programs that are built outside the checkout, against the installed library."""

import os
import shlex
import shutil
import subprocess
from pathlib import Path

import pytest

SOURCES = Path(__file__).parents[2] / "c"


@pytest.mark.parametrize(
    ("source", "compiler"),
    [("examples/ledger.c", "cc -std=c99"), ("test_calls.c", "cc"), ("test_calls.c", "c++ -x c++")],
)
def test_program(cluster_file: Path, tmp_path: Path, source: str, compiler: str) -> None:
    subprocess.run([SOURCES / "install", tmp_path, os.environ["SURGEPAGE_LIBRARY"]], check=True)
    environment = os.environ | {"PKG_CONFIG_PATH": str(tmp_path / "lib/pkgconfig")}
    flags = subprocess.check_output(
        ["pkg-config", "--cflags", "--libs", "surgepage"], env=environment
    )
    shutil.copy(SOURCES / source, tmp_path / "main.c")
    command = f"{compiler} -Wall -Wextra -Werror -pedantic -pthread main.c {flags.decode()}"
    subprocess.run(shlex.split(command), cwd=tmp_path, check=True)
    subprocess.run([tmp_path / "a.out", cluster_file], check=True, timeout=120)
