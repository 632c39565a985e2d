"""A connected client, while the page servers are cut off and the log starts again empty."""

import os
import select
import shutil
import signal
import socket
import socketserver
import subprocess
import threading
import time
import tomllib
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from surgepage import Batch, Client, errors

BINARY = os.environ.get("SURGEPAGE_BINARY", "surgepage")


def start_proxy(stack: ExitStack, target_port: int, is_cut_off: threading.Event) -> int:
    """Returns a port that leads to `target_port` until `is_cut_off` is set."""

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with suppress(OSError), socket.create_connection(("127.0.0.1", target_port)) as target:
                peers = {self.request: target, target: self.request}
                while True:
                    source = select.select(list(peers), [], [])[0][0]
                    if is_cut_off.is_set() or not (data := source.recv(65536)):
                        return
                    peers[source].sendall(data)

    server = stack.enter_context(socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler))
    server.daemon_threads = True
    threading.Thread(target=server.serve_forever).start()
    stack.callback(server.shutdown)
    return server.server_address[1]


def test_position_of_a_new_log_is_never_read_from_the_lost_one(tmp_path: Path) -> None:
    def run_dev(*arguments: str) -> None:
        subprocess.run([BINARY, "dev", *arguments, "--dir", tmp_path], check=True)

    with ExitStack() as stack:
        stack.callback(run_dev, "down")
        run_dev("up", "--log-replicas", "1")
        run_dev("down")
        cluster_file, direct_file = tmp_path / "cluster.toml", tmp_path / "direct.toml"
        tables = cluster_file.read_text().split("\n\n")
        text = "\n\n".join(table for table in tables if not table.startswith("[archive"))
        text = text.replace("no_archive = false", "no_archive = true")
        direct_file.write_text(text)
        config = tomllib.loads(text)
        for node in config["log_replica"] + config["page_server"]:
            shutil.rmtree(tmp_path / node["data_directory"])
        address, is_cut_off = config["log_replica"][0]["address"], threading.Event()
        proxy_port = start_proxy(stack, int(address.split(":")[1]), is_cut_off)
        addresses = f'"127.0.0.1:{proxy_port}"\nlisten_address = "{address}"'
        cluster_file.write_text(text.replace(f'"{address}"', addresses))
        run_dev("up")

        client, other_client = Client(direct_file, timeout=5), Client(direct_file, timeout=5)
        with client.open_writer() as writer:
            position = writer.append(Batch().write((1, 0), 0, b"old")).end
        for reader in (client, other_client):
            assert (reader.get_page((1, 0), position) or b"").startswith(b"old")

        is_cut_off.set()
        os.kill(int((tmp_path / "log-replica-0.pid").read_text()), signal.SIGKILL)
        while client.get_status()["log_replicas"][0]["status"] is not None:
            time.sleep(0.05)
        shutil.rmtree(tmp_path / config["log_replica"][0]["data_directory"])
        next(tmp_path.glob("*.witness")).unlink()
        command = [BINARY, "log-server", "--id", "0", "--cluster", str(direct_file)]
        stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        with pytest.raises(errors.EpochEndedError):
            client.open_writer()
        client.accept_epoch()
        with client.open_writer() as writer:
            assert writer.append(Batch().write((1, 0), 0, b"new")).end == position
        with pytest.raises(errors.EpochEndedError):
            other_client.get_page((1, 0), position)
        other_client.accept_epoch()
        for reader in (client, other_client):
            with pytest.raises(errors.UnavailableError):
                reader.get_page((1, 0), position)
