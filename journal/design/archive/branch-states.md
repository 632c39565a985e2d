# The states of a branch and of its pin

**Problem.** Models that tested 0.3.0 found fifteen bugs in branches and restores. State was inferred from absent objects, so a half-deleted branch looked
half-created, and an unmounted one looked lost. Seven paths deleted a pin, each with its own checks.

**Property.** After any interruption, and any next command, every cluster that can be opened reads its own history.

| State | Objects | Next |
|---|---|---|
| Claimed | `identity` | Pinned. A refused branch is deleted again. |
| Pinned | The source's pin, which names the archive's id; then `source-pinned` | Linked |
| Linked | `source-linked` | Copied, or unlinked if nothing uses it |
| Copied | For a branch `outcomes/ID`, and then `import-complete`, after every object was read back | The pin is released. |
| Deleted | `outcomes/ID`, then `deleted`, and no `identity` | The objects, the pin and `deleted` are removed. |

A pin is released only for a copied, deleted or unlinked archive that holds it, or with `--is-lost`.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| A lost pin | Two copies, which each pass repairs | Remembering pins in `ages`: a leader of 0.3.0 drops the field, a late write reverts it, a new pin is unprotected until the next pass, and a release needs a write to a store that may be full. |
| The tombstone | Its own object, which counts only without `identity` | Overwriting `identity`: a late write would mark the next archive on the prefix as garbage. A marker beside `identity`: nodes of 0.3.0 would not be fenced, and each upload would need another read. |
| Deletion or detachment | `outcomes/ID`, which both create with a conditional write, and which is never withdrawn | Each writes its own object and reads the other's: both can fail, so one object must be withdrawn, and a paused command outlives that. One fixed name: a late write would decide for the next archive on the prefix. |
| Late uploads | The tombstone stays after `branch delete ID` | Waiting for empty listings: no wait is long enough. Deleting objects without an identity: a real archive can lose its identity. |
| Order of creation | The identity before the pin | The pin first: it cannot name the archive's id, and a wrong URL leaves a pin that nothing can check. |
| A pin whose archive is absent | Refuse | Rewriting its address: the archive may be unmounted. |
| The retention's start | The highest name under `retention-start/` | `If-Match` on `ages`: not every store has it. |

## Test

`interrupted_commands` stops each command at each of its writes, on an S3 server in memory. It loses that write or delivers it later, runs every other command,
also with either archive unmounted, lets the nodes write, expires the parent, and compares each cluster with a model.

## What remains

- A deletion request that the store applies after the prefix has a new archive removes an object of that archive. Reads then fail, as for any lost object.
- A pass that cannot write deletes `ages-current`. A late write of that marker, during such a pass, could admit a pin that the pass has not seen.
- The pin does not keep PostgreSQL's metadata, so an upload of it that is interrupted must be repeated inside the retention.
