# Who may begin a log

## Problem

An empty replica cannot tell a first start from a missing mount, except by a witness outside the data directory. Under the units of `init`, the directory of `cluster.toml` is
read-only, so the only witness was in `--witness-dir`. If that was on the data's mount, an empty log began, and saved pages read as unwritten.

## Decision

A missing witness proves something only beside `cluster.toml`, since no replica starts without that mount, and only if the replica could have written it. Otherwise the replica waits for
`surgepage log create`. The command needs every node, and refuses if a replica, a witness, a page server or the archive shows a log. Its request names the replica's process and is
kept only in memory, so neither a restart nor a delayed copy repeats it.

The core withholds its vote from a candidate with an empty log (`LogCreation`). Before, the driver dropped all messages until a poll found a peer with a log, which could not hold a single replica.

## Options

| Option | Why not |
|---|---|
| Always require the command | `dev up`, `demo` and a hand-written file in a writable directory are safe without it. |
| A flag such as `log-server --create` | It stays in the unit, and then applies to every restart. |
| Refuse a `--witness-dir` on the data's file system | That refuses every host with one disk. |

## Test

Permissions do not stop root, so the earlier test deleted the witness instead, which no check could have noticed. It now runs the replicas in a user namespace without a mapping, where the
directory is really read-only (`replica_begins_no_log_if_it_could_write_only_to_the_missing_mount`).
