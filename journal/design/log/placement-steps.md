# Every placement step checks its shard again

## Problem

Four bugs had one flaw: the planner judged a move when it started, and then only carried it out. Meanwhile zones, drains and failures change. Its tests had ideal workers and looked at the final map,
which was always right.

## Decision

Two properties hold after every step, and a test checks them under random faults, drains and changes of `copies`.

1. **No step lowers a shard's live copies or their zones while that can be avoided.** One predicate decides it for the start of a move, the replacement, the drop and a lower `copies`. A zone loss is avoidable
   while the source is not lost and any server that is neither draining nor lost is in an unused zone. A live replaced copy is dropped only when all serving copies are confirmed, and serves again if one of them is lost first.
2. **No move keeps a repair waiting.** A move of a shard with a lost copy becomes its repair, or is cancelled. A repair leaves a target that has been silent or deferring for `rereplication_timeout`.

## Rejected

- **Leaving a deferring target at once.** A burst makes all targets defer, and a server reports no deferral once it has no moves, so they would alternate. The leader remembers a long deferral for 15 timeouts.
- **Returning a replaced copy through `loading`.** The random test found that a redirection then dropped this last live copy.
- **Cancelling the other moves to a repair's worker.** A worker's new copies serve only when it has loaded all of them, so earlier moves still lengthen a repair. Cancelling them discards what is loaded.
  No new rebalancing starts instead.
