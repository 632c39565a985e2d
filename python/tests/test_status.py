"""The status of a cluster that has restarted while the client was idle."""

import os
import subprocess
from pathlib import Path

from surgepage import Client


def test_idle_client_reconnects_for_the_status(tmp_path: Path) -> None:
    def run_dev_command(action: str) -> None:
        binary = os.environ.get("SURGEPAGE_BINARY", "surgepage")
        subprocess.run([binary, "dev", action, "--dir", tmp_path], check=True)

    try:
        run_dev_command("up")
        client = Client(tmp_path / "cluster.toml")
        client.get_status()
        run_dev_command("down")
        run_dev_command("up")
        status = client.get_status()
        assert not any(node["error"] for node in status["log_replicas"] + status["page_servers"])
    finally:
        run_dev_command("down")
