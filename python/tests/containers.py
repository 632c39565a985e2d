"""Runs the containers of containers/ without an engine, in Linux namespaces.

A container has its own network, processes, /dev/shm and host name, a read-only root, the image's
user and variables, and no capabilities. As under Docker's default profile, it has no io_uring.
The image's programs are this machine's.
"""

import itertools
import os
import re
import shlex
import shutil
import signal
import struct
import subprocess
import sys
import time
from dataclasses import dataclass, field
from pathlib import Path

from pyroute2 import IPRoute

CONTAINERS = Path(__file__).resolve().parents[2] / "containers"
DOCKERFILE = (CONTAINERS / "Dockerfile").read_text().replace("\\\n", " ")
TIMEOUT_SECONDS = 180

# Returns EPERM for system call 425, `io_uring_setup`, and allows all others.
SECCOMP_FILTER = b"".join(
    struct.pack("HBBI", *instruction)
    for instruction in [
        (0x20, 0, 0, 0),
        (0x15, 0, 1, 425),
        (6, 0, 0, 0x50001),
        (6, 0, 0, 0x7FFF0000),
    ]
)


@dataclass
class Container:
    host: str
    command: list[str]
    variables: dict[str, str] = field(default_factory=dict)
    # The source of each target, and whether it is read-only. Without a source it is a new tmpfs.
    mounts: dict[str, tuple[Path | None, bool]] = field(default_factory=dict)


def read_instruction(name):
    return shlex.split(re.search(rf"^{name} (.*)$", DOCKERFILE, re.MULTILINE)[1])


def find_postgres():
    """Returns the directory of the programs, which the Rust tests have installed."""
    caches = Path("/var/cache"), Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache"))
    installed = itertools.chain(*(cache.glob("surgepage/postgres*/bin") for cache in caches))
    return Path(os.environ.get("SURGEPAGE_POSTGRES_BIN") or max(installed))


def wait_until(condition, poll):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (result := poll()):
        assert time.monotonic() < deadline, f"timed out waiting until {condition}"
        time.sleep(0.2)
    return result


class Network:
    """Needs a user and a network namespace of its own."""

    def __init__(self, directory, hosts):
        self.directory, self.namespaces, self.processes = directory, {}, {}
        with IPRoute() as route:
            route.link("add", ifname="bridge", kind="bridge", state="up")
            (bridge,) = route.link_lookup(ifname="bridge")
        addresses = {host: f"10.0.0.{index}" for index, host in enumerate(hosts, 1)}
        for index, (host, address) in enumerate(addresses.items()):
            self.namespaces[host] = self.create_namespace(f"port{index}", bridge, address)
        lines = [f"{address} {host}\n" for host, address in addresses.items()]
        (directory / "hosts").write_text("127.0.0.1 localhost\n" + "".join(lines))
        (user,) = read_instruction("USER")
        (directory / "passwd").write_text(f"surgepage:x:{user}:{user}::/nonexistent:/bin/sh\n")

    @staticmethod
    def create_namespace(port, bridge, address):
        holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE
        )
        holder.stdout.readline()
        with IPRoute() as route:
            peer = {"ifname": "eth0", "net_ns_pid": holder.pid}
            route.link("add", ifname=port, kind="veth", peer=peer, master=bridge, state="up")
        enter = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
        subprocess.run([*enter, sys.executable, __file__, address], check=True)
        return enter

    def spawn(self, container, **options):
        (user,), postgres = read_instruction("USER"), find_postgres()
        variables = dict(pair.split("=", 1) for pair in read_instruction("ENV"))
        variables |= container.variables | {"PATH": f"/opt:{postgres}:/usr/bin:/bin"}
        filter_pipe = os.pipe()
        os.write(filter_pipe[1], SECCOMP_FILTER)
        os.close(filter_pipe[1])
        arguments = [*self.namespaces[container.host], shutil.which("bwrap"), "--clearenv"]
        arguments += ["--unshare-user", "--uid", user, "--gid", user, "--cap-drop", "ALL"]
        arguments += ["--unshare-pid", "--unshare-ipc", "--unshare-uts", "--die-with-parent"]
        arguments += ["--hostname", container.host, "--seccomp", str(filter_pipe[0])]
        arguments += ["--proc", "/proc", "--dev", "/dev"]
        for path in "/usr", "/bin", "/lib", "/lib64", "/sys", postgres.parent:
            arguments += ["--ro-bind-try", path, path]
        mounts = {
            "/etc/hosts": (self.directory / "hosts", True),
            "/etc/passwd": (self.directory / "passwd", True),
            "/opt/surgepage": (os.environ["SURGEPAGE_BINARY"], True),
            "/opt/set-up-cluster": (CONTAINERS / "set-up-cluster", True),
        }
        for target, (source, is_read_only) in (mounts | container.mounts).items():
            option = "--ro-bind" if is_read_only else "--bind"
            arguments += [option, source, target] if source else ["--tmpfs", target]
        for name, value in variables.items():
            arguments += ["--setenv", name, value]
        arguments += ["--remount-ro", "/", *container.command]
        process = subprocess.Popen(arguments, pass_fds=filter_pipe[:1], text=True, **options)
        os.close(filter_pipe[0])
        return process

    def run(self, container):
        """Returns the output of a container that succeeds."""
        process = self.spawn(container, stdout=subprocess.PIPE)
        output = process.communicate(timeout=TIMEOUT_SECONDS)[0]
        return (output.strip() or True) if process.returncode == 0 else None

    def start(self, container):
        self.processes[container.host] = self.spawn(container)

    def kill(self, container):
        process = self.processes.pop(container.host)
        (init,) = Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split()
        os.kill(int(init), signal.SIGKILL)
        process.wait()


def configure_interfaces(address):
    with IPRoute() as route:
        for name in "lo", "eth0":
            (index,) = route.link_lookup(ifname=name)
            route.link("set", index=index, state="up")
        route.addr("add", index=index, address=address, prefixlen=24)


if __name__ == "__main__":
    configure_interfaces(sys.argv[1])
