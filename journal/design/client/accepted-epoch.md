# A client stays in its epoch until the program accepts the next

## Problem

A model's trial ran a lossy forced recovery under a Python program with a page cache. Its writer failed with `Fenced`, and it opened a new one, as the manual said.
The new log had reached the same position, so its conditional append from a stale page overwrote a newer value. Rust had `pin_epoch`, off by default, and Python nothing.

## Options

Only the last was built. The others were rejected by argument.

| Option | Why not |
|---|---|
| Offer `pin_epoch` in Python | The unsafe behavior stays the default. |
| Pin every client | A pinned client reads without the epoch lease, so it would answer a position that another process got from a newer log. |
| Add the epoch to `expected_start` | Unconditional appends and reads would still mix two logs. |
| Fail once, and then follow | A retry loop swallows one error, and only one thread sees it. |
| Keep the lease, and fail every call until `accept_epoch` | Chosen. |

## Details

- The accepted epoch is the first that a majority confirms or a leader states. One replica's shard map does not count, since that replica may be obsolete.
- A call remembers the accepted epoch at its start. Otherwise one thread's `accept_epoch` would let another's read retry an old position in the new log.
- A late reply of an epoch that was left fails only its own call.
- Python's `EpochEndedError` is no `FencedError`, although that was the mapping. A handler that opens a new writer would loop without end.
- `get_cluster_status` works in any epoch, so that a program can still report what happened.
- Nodes, commands and the local cluster's supervisor call `follow_epochs`. Nodes compare lineages themselves, and the others keep nothing.
  `postgres stream` and `import --online` keep positions, and have the default.

A read pays a few more atomic loads, which were not measured.
