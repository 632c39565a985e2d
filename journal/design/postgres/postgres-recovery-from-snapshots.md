# Recovery from a snapshot, on every minor release

**Problem.** A stock server rarely recovers from a checkpoint, but every compute node does. Its files are also copied after that checkpoint, and the library skips most redo.
Model testers found that this turns rare gaps of PostgreSQL's recovery into lost transactions, some of them only on older minor releases.

**Decision.** A node from any retained snapshot must have the primary's state at its position, on every 18.x. Each gap is closed where that covers the most snapshots:

| Gap | Where it is closed |
|---|---|
| Files or a control file that do not fit the WAL | In the agent, once the WAL is downloaded. That covers primaries, streams, imports and restores, and snapshots that are already archived. |
| A record whose redo assumes other state | In the library, before PostgreSQL's redo of it. |
| A checkpoint that omits the effect of an earlier record | In the checkpointer, since no later reader can tell. |

| Rejected | Why |
|---|---|
| Refusing releases before 18.7 | conda-forge's newest is 18.6, and most gaps are also in 18.7. |
| Repeating a snapshot that a later checkpoint overlaps | A slow archive could then prevent every snapshot, and a base backup cannot be repeated. |
| A stock server as the tests' oracle | It shares the loss of prepared transactions. The oracle is the primary. |

**Tests.** `metadata::random_history` starts a fixed node and a primary from each snapshot of a random history. `./run-tests` repeats the tests of redo and snapshots on 18.0.
The tests of compute nodes also ran once on the branch after 18.7, built with assertions and without TLS. Three need TLS, and two fail assertions on purpose:
one turns off retention rules, and one makes a stock server write an empty record.

**What remains.** A stock server before 18.7 can take a base backup whose checkpoint overlaps a `ROLLBACK PREPARED` or the creation of a multixact. The import does not detect that.
