# Pages whose replay fails

A replay task that could not load its page used to stay, suspended. It kept its slot, its buffer and its urgency, and held the applied position back.
Its repair needed exactly those: [memory](../../bugs/store/bug-pages-repair-waits-for-memory.md), and [a recent received position](../../bugs/store/bug-pages-bad-sector-stops-catch-up.md).
The only exit was a damage marker after 30 s, which [lost intact pages](../../bugs/store/bug-pages-brief-mismatch-discards-page.md).

| Option | Verdict |
|---|---|
| Exempt suspended tasks from each limit | The lag bound still closes the cycle, and each task holds records in memory. |
| A timer of 30 s for each page | It still loses a page after 30 s, and a bad disk delays replay by 30 s for each lag bound. |
| Repair from a later position than the received one | The store would have to refuse the positions in between, and skip their records. |
| A new kind of marker that keeps the image and the records | It changes the file format, to store what pending records already are. |
| **End the task, keep the records pending, and let the applied position pass** | Chosen. |

Pending records are durable whatever the applied position is: journal compaction moves them to runs, and recovery queues their pages again. So no format changes.
A suspended page is in no queue. Eviction spills its buffer, and each tick of 500 ms retries pages in rotation until 128 have failed. Successes are not counted,
so a disk that recovers is drained at full speed.

A marker also let a later initializing record heal the page. So after a failure, the task applies the later runs without a base, and adds a version if one initializes the page.
It remembers how far it has searched.

The cost is that a page without any source keeps its new records, in run segments that no healthy page shares, until it is overwritten or truncated. A marker under disk pressure
was considered and left out: it would be the only place where replay discards data. A marker that a copy or an earlier release has stored still advances.
