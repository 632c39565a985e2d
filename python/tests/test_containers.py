"""The Compose file and the Kubernetes manifest are valid, and their containers make a cluster."""

import re
import shlex
import shutil
import subprocess
import sys
from dataclasses import replace
from pathlib import Path

import kubernetes_validate
import pytest
import yaml
from containers import CONTAINERS, Container, Network, wait_until

COMPOSE = yaml.safe_load((CONTAINERS / "compose.yaml").read_text())
MANIFEST = list(yaml.safe_load_all((CONTAINERS / "kubernetes.yaml").read_text()))
PASSWORD = "pass word"


def create_directory(path):
    path.mkdir(parents=True, exist_ok=True)
    return path


def load_service(directory, name):
    service = COMPOSE["services"][name]
    command = service.get("entrypoint", ["surgepage"]) + shlex.split(service.get("command", ""))
    variables = service.get("environment", {})
    if variables == ["POSTGRES_PASSWORD"]:
        variables = {"POSTGRES_PASSWORD": PASSWORD}
    mounts = {target: (None, False) for target in service["tmpfs"]}
    for volume in service["volumes"]:
        if isinstance(volume, str):
            volume = dict(zip(["source", "target"], volume.split(":"), strict=True))
        source = create_directory(get_volume(directory, volume["source"]))
        subpath = volume.get("volume", {}).get("subpath", "")
        mounts[volume["target"]] = (source / subpath, volume.get("read_only", False))
    return Container(name, command, variables, mounts)


def get_volume(directory, name):
    is_in_memory = COMPOSE["volumes"][name] is not None
    return (directory / "memory" if is_in_memory else directory) / name


def load_pod(directory, name, index):
    """`directory` has the output of `set-up-cluster`, from which the manual creates the secrets."""
    (stateful_set,) = (
        item["spec"]
        for item in MANIFEST
        if (item["kind"], item["metadata"]["name"]) == ("StatefulSet", name)
    )
    pod, pod_name = stateful_set["template"]["spec"], f"{name}-{index}"
    (container,) = pod["containers"]
    fields = {"POD_INDEX": str(index), "POD_NAME": pod_name}
    variables = {
        item["name"]: item.get("value") or fields[item["name"]] for item in container["env"]
    }
    arguments = [
        re.sub(r"\$\((\w+)\)", lambda m: variables[m[1]], arg) for arg in container["args"]
    ]
    volumes = {volume["name"]: volume for volume in pod["volumes"]}
    # This stands for the bucket.
    mounts = {"/mnt/archive": (directory / "archive", False)}
    for mount in container["volumeMounts"]:
        volume = volumes.get(mount["name"], {})
        is_in_memory = volume.get("emptyDir", {}).get("medium") == "Memory"
        source = (directory / "memory" if is_in_memory else directory) / pod_name / mount["name"]
        create_directory(source)
        if "configMap" in volume:
            source = directory / "config" / mount["subPath"]
        elif "secret" in volume:
            for pattern in "authority.pem", f"{name}*.pem":
                for path in (directory / "config/certificates").glob(pattern):
                    shutil.copy(path, source)
        mounts[mount["mountPath"]] = (source, "configMap" in volume or "secret" in volume)
    host = f"{pod_name}.{stateful_set['serviceName']}"
    return Container(host, ["surgepage", *arguments], variables, mounts)


def check_cluster(network, admin, logs, pages, databases):
    def run_admin(*command):
        return network.run(replace(admin, command=command, variables={"PGPASSWORD": PASSWORD}))

    def run_sql(sql):
        hosts = ",".join(node.host for node in databases)
        target = f"host={hosts} user=postgres target_session_attrs=read-write connect_timeout=5"
        return wait_until(sql, lambda: run_admin("psql", "-Atq", target, "-c", sql))

    def wait_for_probe(nodes, path):
        for node in nodes:
            probe = ["curl", "--fail", "--silent", f"http://127.0.0.1:9400{path}"]
            probe = replace(node, command=probe)
            wait_until(f"{node.host} answers {path}", lambda probe=probe: network.run(probe))

    for node in logs + pages:
        network.start(node)
    wait_for_probe(logs + pages, "/healthz")
    assert run_admin("surgepage", "log", "create", "--timeout", "3m")
    for node in databases:
        network.start(node)
    wait_for_probe(logs + pages, "/readyz/node")
    run_sql("create table if not exists payment (id int primary key)")
    run_sql("insert into payment select generate_series(1, 10000) on conflict do nothing")

    # With one replica down, another's restart must not count as a reboot.
    for node in logs[:2] + pages[:1] + databases:
        network.kill(node)
    for node in logs[1:2] + databases:
        network.start(node)
    run_sql("insert into payment values (0) on conflict do nothing")
    assert run_sql("select count(*) from payment") == "10001"
    for node in logs[:1] + pages[:1]:
        network.start(node)
    wait_for_probe(logs + pages, "/readyz/node")


def check_compose(directory):
    services = {name: load_service(directory, name) for name in COMPOSE["services"]}
    network = Network(directory, services)
    assert network.run(services["set-up"])
    kinds = "log", "page", "postgres"
    nodes = [[node for name, node in services.items() if name.startswith(kind)] for kind in kinds]
    check_cluster(network, services["admin"], *nodes)

    volume, node = create_directory(directory / "noexec"), services["postgres-0"]
    subprocess.run(["mount", "-t", "tmpfs", "-o", "noexec", "tmpfs", volume], check=True)
    network.kill(node)
    node.mounts["/var/lib/surgepage"] = (volume, False)
    error = network.spawn(node, stderr=subprocess.PIPE).communicate()[1]
    assert "/var/lib/surgepage/postgres is mounted with noexec" in error, error


def check_kubernetes(directory):
    counts = {
        item["metadata"]["name"]: item["spec"]["replicas"]
        for item in MANIFEST
        if item["kind"] == "StatefulSet"
    }
    hosts = {name: [f"{name}-{i}.{name}" for i in range(count)] for name, count in counts.items()}
    network = Network(directory, ["set-up", "admin", *sum(hosts.values(), [])])
    options = ["--log-replicas", ",".join(hosts["log"]), "--page-servers", ",".join(hosts["page"])]
    set_up = load_service(directory, "set-up")
    set_up.command[2:6] = options
    assert network.run(set_up)
    nodes = [[load_pod(directory, name, i) for i in range(count)] for name, count in counts.items()]
    check_cluster(network, load_service(directory, "admin"), *nodes)


def test_compose_file_is_valid():
    arguments = ["--file", CONTAINERS / "compose.yaml", "--profile", "tools", "config", "--quiet"]
    subprocess.run(["docker-compose", *arguments], check=True)


def test_manifest_is_valid():
    for item in MANIFEST:
        kubernetes_validate.validate(item, "1.33", strict=True)


@pytest.mark.parametrize("check", [check_compose, check_kubernetes])
def test_containers_keep_commits_through_restarts(check, tmp_path):
    namespaces = ["--map-root-user", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
    command = [sys.executable, __file__, check.__name__, tmp_path]
    subprocess.run(["unshare", *namespaces, *command], check=True)


if __name__ == "__main__":
    memory_directory = create_directory(Path(sys.argv[2], "memory"))
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", memory_directory], check=True)
    globals()[sys.argv[1]](memory_directory.parent)
