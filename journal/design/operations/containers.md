# Containers, and testing them without an engine

A trial as a new user found no image, no manifest, and two failures that hid their cause: a `noexec` volume, and a host without CA certificates.
The development machines run no container engine.

## What is shipped

| Choice | Alternative | Reason |
|---|---|---|
| Static files and `init --containers` | `init` writes the Compose file and the manifest | Users edit such files anyway. The flag only sets `listen_address`, since a pod's DNS name can appear after its start, and gives every host the same metrics port. |
| One image on PostgreSQL's | A small image for storage nodes | One artifact to upgrade. |
| Each Compose service mounts only its own credential | One shared configuration volume | That would give every container the authority's key. The links of `hosts/HOST` leave a volume's subpath, so `set-up-cluster` copies the files. |
| The marks of Compose are one shared volume in memory | One for each replica | The engine unmounts such a volume with its last container, which would make each restart a reboot. |
| The marks of Kubernetes are an `emptyDir` in memory | `hostPath` | The restricted pod security level forbids `hostPath`. A new pod counts as a reboot, and the disruption budget allows one at a time. |
| `noexec` is refused by name | Load the library from a `memfd` | An administrator who mounts with `noexec` wants exactly that to fail. |

A wrong guess: the first version had metrics on `0.0.0.0` and HTTP probes. Off loopback the endpoint needs a client certificate, which a kubelet
cannot present. The probes now run `curl` in the container.

## The test

`python/tests/test_containers.py` validates both files with Compose and Kubernetes' schemas. It then takes each container's command, variables and mounts
from them, and the user and variables from the Dockerfile, and runs it with bubblewrap on a bridge in a private network namespace.
It found that `log create` fails at once if it races with the nodes' start, so the manual waits for their health checks first.

It does not build the image, and it has no cgroup limits, volume drivers, DNS server, bucket or scheduler. A directory stands for the bucket.
