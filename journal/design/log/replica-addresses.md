# Replica addresses as log state, and one gate

It replaces the ownership by locations of [archive-ownership.md](../archive/archive-ownership.md), and the replicas' part of the
address gossip in [epoch-lease-and-address-discovery.md](../client/epoch-lease-and-address-discovery.md).

## Problem

A directory that starts under an edited `cluster.toml` may be a move or a copy. Release 0.2.0 guessed from addresses, host names and
inodes, and `archive claim` kept the epoch, so a wrong guess forked one history. The journal has over 30 fixes of those guesses, and
seven cases were still open, four of which lost data. Eight mechanisms decided whether a replica served: the epoch gate, muting, two
relocation flags, the archive's health, its ownership record, membership, and claims. All were in the driver, so the simulator ran none.

## Design

- An address changes only by a commit (`log replace-replica`) or by a forced recovery, which begins an epoch.
- A directory stores its table in `gate.toml`. At another address it takes no message, starts no election and dials nobody.
- The archive's owner is an epoch, and a new epoch serves only once it is the owner.

So a copy needs no recognition: it is inert until an operator makes it a new epoch. `Gate::decide_verdict` in `crates/log/src/gate` has
every rule. The driver only reports what it has read from the archive and from its peers.

## Options

| Question | Option | Result |
|---|---|---|
| What the log holds | The whole table, from the first leader's file | Not built. Nodes whose files give a peer different addresses, as through a proxy for each link, would refuse after the upgrade. It also needs an entry before the first move. |
| | **Only moves. Each directory stores the addresses of its first start** | Chosen. A cluster that never moves has no new entry, and its clients keep their own addresses. The cost: a directory that first starts with a wrong address for a peer keeps it, until `replace-replica` commits the right one. |
| The order of tables | The term and index of the entry | Not built. Clients of 0.2.0 keep the highest `version` for each replica, and theirs are Unix milliseconds. |
| | **One version: recoveries above bit 44, moves below** | Chosen. It orders by epoch and then by index, and old clients follow it unchanged. |
| What a recovery changes | Only the entries that differ | Rejected. A lost disk that returns with a move that the survivor missed would then misplace a live replica. |
| | **Every entry** | Chosen. A client that reached the replicas through other addresses gets the replicas' own from then on. |
| How a replica learns a missed move | From the log alone | Cannot work. Replies travel on the receiver's own link, so a replica that missed every move cannot ask for entries. |
| | From page servers, as in 0.2.0 | Rejected. A misplaced directory must dial nobody. |
| | **A peer sends its view when the replica's lacks a move** | Chosen. Every move is committed or forced, so the order and the source do not matter. Only the log's first epoch must match. |
| When a moved disk becomes `stale` | At the start at another address | Rejected. One start of all replicas with a wrong file would then need a forced recovery. |
| | **When a move admits it** | Chosen. Until then it only reports `stale`. The record with the new address is stored after the vote that has `stale`, so no crash leaves an admitted copy that counts. |
| An outage of the archive | A lease from the archive | Rejected, as before: every outage would stop writes. |
| | **A majority of the epoch confirms itself** | Chosen. It needs an epoch that has served: one with a record, or the directory's `served_epoch`. Refused peers confirm nothing. |
| A refused replica | Takes no part in elections | Rejected. `archive create` needs a leader. |
| The only replica after its move | Exits | Rejected. A service manager restarts it, so it must refuse anyway. |

`peer_processes.rs` and the disk proofs stay. They cover a name that moves to another machine, and a replaced process that has not
heard of its move.

## What it costs

- A move of most replicas at once begins an epoch, which ends writer sessions, and changes a PostgreSQL timeline. `archive claim` kept them.
- An only replica whose machine has died needs a forced recovery to use its disk elsewhere.
- A copy of the directories is no longer a second cluster. `restore` makes one.

## Evidence

- The servers, the clients and the commands lost 2,525 lines and gained 1,735. Other tests lost 1,350, and the simulator gained 1,600.
- `simulate --moves --seeds 10000` passes in 215 CPU seconds of a debug build. It had 16,048 single moves, 3,923 copies, 12,742 forced
  recoveries, 3,954 lost archives, and 3,119 false statements. In 885 of those, the old replicas uploaded first and kept the archive.
  In 334 recoveries, a late segment preceded the change of the owner, and the new epoch refused.
- It catches both planted bugs: `ServeAtAnyAddress` acknowledges one position twice, and `ServeBeforeOwnerChange` serves without owning.
- The seeds found one bug in the first version. Any input could apply the only replica's own move, and end its leadership before the
  reply to that move was taken. Committed moves are now applied in `poll_output`, after the replies.
- A wrong guess in the checker: that a recovery loses only what follows the survivor's end. A deposed leader survives with unsaved entries
  at positions that the lost disks had filled otherwise, so the loss starts at its commit.

## A late segment before the change of the owner

It is a known issue, and loses nothing: the archive then proves saved records that the operator did not know of, and `force-recover` would
have refused for them. An epoch that takes the archive from its ancestor without the comparison would end it, but a recovered copy that is
later given the original's URL would then hide the original's log. A safe fix lets `force-recover` record the accepted end in the owner
before the epoch begins. It was not built.

## The first step

Before the redesign, the four losses were closed by refusals: a claim always needed `--accept-loss-after` and
`--old-replicas-are-stopped` for stopped replicas, a refusal outlasted every edit, and `allow_unfenced_replica` was added. Only the
last two remain.
