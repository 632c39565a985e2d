# The restart of a large store

`measure_large_store` restarts 46 million pages, 20 million of them pending. The target is 5 s. It took 9 to 12 s, with the journal in
the kernel's page cache, although a server reads it with direct I/O. `read-isolation.md` has the earlier steps.

## Where the time went

A profile of a 12.3 s restart had 4.1 s of page faults and 8 s of recovery's own code. It decoded each pending page, copied it to a
48-byte element, sorted all of them by age, and wrote each one's queue handle back in random order.

These VMs return freed memory to their host. Touching it again takes 1.9 to 2.8 s for each GB even in huge pages, against 0.03 s for
memory that the host has. The index alone is 715 MB.

## Changes

On an 8-core VM. The example now uses direct I/O, and also restarts 30 s after the store was freed.

| | New memory | At once | After 30 s |
|---|--:|--:|--:|
| Before, from the page cache, under `perf` | about 3.4 GB, by arithmetic | 12.3 s | |
| Packed pages in the journal's form, and read-ahead | 1.68 GB | 6.1, 5.4, 7.0 s | 7.6, 7.6, 7.2 s |
| Also, three threads fault memory in ahead | 1.74 GB | 2.9, 2.9, 2.8, 3.3 s | 3.0, 3.2, 3.1, 2.8 s |
| The same, confined to one core | 1.74 GB | 6.5 s | 7.2 s |

- A stripe's snapshot has 24 bytes for each page with one run. Recovery copies them as they are.
- The first small record after the snapshot is appended to one list, instead of getting an active page and a buffer.
- Nothing is sorted. A heap has each stripe's oldest run, and the list of records is in log order already.

Those three and the read-ahead were not measured apart. Recovery's own code now takes 2.7 s, and page faults about 4 s. The threads
gain only where a core is spare, so a VM like this one that restarts a worker on every core still misses the target.

| Not built | Why |
|---|---|
| A shorter compaction cycle | It halves the records in the journal, but doubles the sweep's CPU in a burst. |
| One end position for all runs of a stripe | It saves 100 MB, but a page's newest position decides which truncations apply to it. |
| Cache handles outside the entries | It saves 184 MB at the restart, and costs each read a cache miss. |
| Serving before the journal is read | The free space and the applied position are known only at its end. |

## Long steps

Single runs have 1 to 30 steps over 1 ms, of 5.5 million, and the longest takes 3 ms. The store is deterministic, so the example now
repeats the run and takes each step's shortest time. In three runs that leaves no step over 351 us: the slow ones differ from run to
run. They are probably page faults and steal, and were not traced.

## Wrong guesses

- I expected a restart at once to reuse the freed memory. Most of it had gone back to the host by the time recovery needed it.
- A record from before its stripe's second snapshot stayed in the age queue, and made its page due too early. The random histories
  found it. Each stripe now knows where its records start.
