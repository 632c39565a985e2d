# A switchover shuts the primary down first

A fence is a crash for the primary: it discards unlogged tables and unsaved asynchronous commits. A planned change must keep both, and must not stop a healthy primary for a node that cannot take over.

## Design

1. The leader nominates the chosen node for a dry run. The node catches up and makes every check of a takeover. If it expects to restart, it also checks its local configuration files.
2. Its fence is refused. That request starts the shutdown: the replies to the primary's reports now ask for it.
3. When the primary's session has ended, or after `--failover-after`, the node is nominated again. It takes over as after SIGTERM, by a promotion or, with unlogged tables, by a start.

No other node is nominated after step 2, while the command runs and its node reports without a failure. The state is in the leader's memory; a new leader begins at step 1.

The condition of a dry run never opens a session. Otherwise a late copy could arrive after the shutdown, from a node that had chosen a promotion before it.

A primary without unlogged tables omits the snapshot of its shutdown once the archive has been silent for 3 s.

A primary of 0.3.0, or one without a report for 3 s, is fenced at once. A nominee of 0.3.0 takes the refusal for a withdrawn nomination, and works unchanged.

## Rejected

- A shutdown at the command's start. A node that is far behind, or lacks a setting, would cause an outage.
- A request from the command to the primary. The command runs on any machine, and nodes accept no remote requests.
- A shutdown request that outlasts the command. A primary could hear of it when no successor is left.
