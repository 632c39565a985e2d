# Writing a directory archive on the disk that serves reads

`bench` and `dev up` put the archive on the page servers' disk. `object_store` writes a local object
with one buffered write and an fsync, which hands the device 8 MiB at once.

A C probe on the shared 32-core development VM (ext4): 2,000 open-loop 8 KiB direct reads a second,
beside a writer of 16 MB/s. Three alternating runs of 3 s; other work was running.

| Writer | Read p99, ms | Write speed, MB/s | CPU s per GB |
|---|---|---|---|
| Empty files (noise floor) | 1.9, 2.2, 4.0 | | |
| 8 MiB buffered, fsync | 8.6, 8.7, 55.8 | 173-192 | 4.5-5.1 |
| 1 MiB objects buffered, fsync | 0.5, 2.9, 8.0 | 184-198 | 2.9-4.4 |
| 256 KiB buffered with `sync_file_range` | 0.2, 0.4, 0.7 | 311-486 | 1.1-1.3 |
| 256 KiB direct, preallocated | 0.5, 1.5, 1.7 | 572-898 | 0.35-0.5 |

Both chunked variants are inside the noise. Direct writes cost a third of the CPU and leave nothing
in the page cache, which counts against a page server's memory, so the directory backend writes
that way itself.

A wrong guess: the first reference runs had read p99 of 7-10 ms for their first 25 s, while the
archive was 1.3 GB behind the preload. The status samples showed that it had caught up after 8 s;
the rest was page faults in the store. `bench` now also waits for the archive after preloading.

## Reads and deletions

The index by page reads the archive and deletes superseded runs while the workload runs. A trace of every block request (`perf record -e block:block_io_start
-e block:block_rq_complete`) attributed each page read of over 3 ms to the requests that completed during it. Each build ran once, for 39 and 24 s, on a disk that other programs shared.

| Cause in our own processes | Before | Page reads that it delayed by over 3 ms | Change | After |
|---|---|--:|---|--:|
| Read-ahead of segments and packs: 650 KB a request on average, and several at once | 11.5 MB/s | 1,597 | `POSIX_FADV_RANDOM`, and reads of 256 KiB | 0 |
| Discards of 4 MiB packs, back to back | 34 MB/s | 434 | A pause of ten times each deletion's duration | 0 |

The second run also had the index's [new throttle](page-index.md), under which it deleted nothing, so the pause's gain is not isolated.

Direct reads were rejected, because every worker of a restore reads the same segments, and the page cache shares them. `remove_file_gradually` was rejected,
because truncating an unlinked file also empties a backup that was made with hard links.
