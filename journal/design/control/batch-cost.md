# The cost of one batch

## Problem

Pushback acts on reports, so it cannot limit what arrives before the next one. One batch of 2.7 MB held 100 s of redo for one page, for which its reads waited.
And one range record of a custom format could name billions of pages, whose split blocked each leader in turn.

## Redo

| Option | Verdict |
|---|---|
| Bound the batch's total redo | Rejected: a large batch of cheap records for many pages delays no read. |
| Bound one page's redo in one batch | Not enough: a writer's window holds 64 batches, which all arrive before a report. |
| **Also keep each costly page's recent redo, and push back beyond 500 ms** | Chosen. It is assumed to drain at twice its nominal speed, so the workers' measured limit still sets the lasting rate. |

The check splits the batch once more, so the built-in formats opt out. Their largest batches hold about 0.1 s by their nominal costs. A batch under 1 ms
needs no table. A larger one first sums its costs in hash buckets, because a table of a million pages would outlast the election timeout.

## The split

A panic aborts the process, so the leader cannot interrupt a format. A result from `push_record` would force every format to stop, but break all of them.
So the sink has `is_closed`, which only a format with range records must test. One that ignores it still costs the leader a call for each page.
