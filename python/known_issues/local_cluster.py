"""A cluster of child processes. SURGEPAGE_BINARY names the binary, if it is not on PATH."""

import json
import os
import shutil
import subprocess
import tempfile
import time
import uuid
from collections.abc import Callable, Mapping
from contextlib import ExitStack
from pathlib import Path
from typing import Any, Self, TypeVar

from surgepage import Batch, Client

BINARY = os.environ.get("SURGEPAGE_BINARY", "surgepage")
TIMEOUT_SECONDS = 120

T = TypeVar("T")


def poll_until(get_value: Callable[[], T | None], timeout_seconds: float) -> T | None:
    """Return the first true result of `get_value`, or None after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := get_value()):
        if time.monotonic() > deadline:
            return None
        time.sleep(0.1)
    return value


def wait_until(condition: str, get_value: Callable[[], T | None]) -> T:
    value = poll_until(get_value, TIMEOUT_SECONDS)
    assert value, f"timeout of {TIMEOUT_SECONDS} s while waiting until {condition}"
    return value


def format_table(header: str, values: Mapping[str, object]) -> str:
    return header + "\n" + "".join(f"{key} = {json.dumps(values[key])}\n" for key in values)


class Node:
    def __init__(self, config_path: Path, command: str, node_id: int, address: str) -> None:
        self.id, self.address = node_id, address
        self.data_directory = config_path.parent / f"{command}-{node_id}"
        self.log_path = self.data_directory.with_suffix(".log")
        self.arguments = [BINARY, command, f"--cluster={config_path}", f"--id={node_id}"]
        self.process: subprocess.Popen[bytes] | None = None

    def get_settings(self) -> dict[str, object]:
        return {"id": self.id, "address": self.address, "data_directory": self.data_directory.name}

    def start_process(self) -> None:
        with self.log_path.open("a") as log:
            self.process = subprocess.Popen(self.arguments, stdout=log, stderr=log)

    def stop_process(self) -> None:
        assert self.process
        self.process.terminate()
        self.process.wait(TIMEOUT_SECONDS)
        self.process = None

    def kill_process(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()
            self.process = None


class Cluster:
    """A context manager that starts every node. `settings` are top-level keys of cluster.toml."""

    def __init__(self, replica_count: int = 1, server_count: int = 2, **settings: object) -> None:
        self.id = str(settings.setdefault("cluster_id", str(uuid.uuid4())))
        self.directory = Path(tempfile.mkdtemp(prefix="surgepage-known-issue-"))
        self.config_path = self.directory / "cluster.toml"
        self.archive_directory = self.directory / "archive"
        self.archive_directory.mkdir()
        # No other test, and no outgoing connection, takes a port of this loopback address.
        octets = [1 + byte % 254 for byte in uuid.UUID(self.id).bytes[:3]]
        self.host = ".".join(map(str, [127, *octets]))

        def create_nodes(command: str, count: int, first_port: int) -> list[Node]:
            return [
                Node(self.config_path, command, node_id, f"{self.host}:{first_port + node_id}")
                for node_id in range(count)
            ]

        self.replicas = create_nodes("log-server", replica_count, 31400)
        self.servers = create_nodes("page-server", server_count, 31500)
        archive_settings = {"url": self.archive_directory.as_uri(), "upload_interval": "200ms"}
        text = format_table("", {"shard_count": 64, **settings})
        if not settings.get("no_archive"):
            text += format_table("[archive]", archive_settings)
        for node in self.replicas:
            text += format_table("[[log_replica]]", node.get_settings())
        for node in self.servers:
            resources = {"worker_count": 1, "memory_limit": "512 MiB"}
            text += format_table("[[page_server]]", node.get_settings() | resources)
        self.config_path.write_text(text)
        self.client = self.create_client()

    def __enter__(self) -> Self:
        with ExitStack() as cleanup:
            cleanup.push(self)
            for node in self.replicas + self.servers:
                node.start_process()
            self.wait_for_workers("is in sync", lambda worker: worker["is_in_sync"])
            cleanup.pop_all()
        return self

    def __exit__(self, *exception_info: object) -> None:
        for node in self.replicas + self.servers:
            node.kill_process()
        for path in self.directory.glob("*.log"):
            print(f"--- {path.name}\n{path.read_text()[-4000:]}")
        self.remove_marks()
        shutil.rmtree(self.directory)

    def remove_marks(self) -> None:
        """Remove the log replicas' high-water marks, as a reboot does."""
        for path in Path("/dev/shm").glob(f"surgepage-{self.id}-*"):
            path.unlink(missing_ok=True)

    def create_client(self, timeout_seconds: float = TIMEOUT_SECONDS) -> Client:
        return Client(self.config_path, timeout=timeout_seconds)

    def run_command(
        self, *arguments: object, check: bool = True
    ) -> subprocess.CompletedProcess[str]:
        command = [BINARY, *map(str, arguments), f"--cluster={self.config_path}"]
        result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
        assert not (check and result.returncode), f"{arguments} failed: {result.stderr}"
        return result

    def list_workers(self) -> list[dict[str, Any]]:
        """Return the status of each serving worker."""
        statuses = [server.get("status") for server in self.client.get_status()["page_servers"]]
        workers = [worker for status in statuses if status for worker in status["workers"]]
        return [worker for worker in workers if worker["is_serving"]]

    def wait_for_workers(self, condition: str, is_met: Callable[[dict[str, Any]], bool]) -> None:
        running_count = sum(node.process is not None for node in self.servers)
        wait_until(
            f"every running worker {condition}",
            lambda: sum(map(is_met, self.list_workers())) == running_count,
        )

    def append_batch(self, batch: Batch) -> int:
        """Append `batch` through a temporary client, and return its end."""
        with self.create_client().open_writer() as writer:
            return writer.append(batch).end

    def apply_batch(self, batch: Batch) -> int:
        """Append `batch`, wait until its end is every worker's only version, and return that."""
        end = self.append_batch(batch)
        keys = ["applied", "checkpointed", "oldest_readable"]
        self.wait_for_workers(f"is at {end}", lambda worker: {worker[key] for key in keys} == {end})
        return end

    def wait_until_archived(self, position: int) -> None:
        def is_archived() -> bool:
            result = self.run_command("archive", "range", "--json", check=False)
            return result.returncode == 0 and json.loads(result.stdout)["newest"] >= position

        wait_until(f"position {position} is archived", is_archived)
