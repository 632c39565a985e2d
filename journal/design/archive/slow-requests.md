# Slow and stalled S3 requests, checksums and roles

The goal: with 50 ms added to every request and one in 200 stalled, the archive sustains 700 MB/s, and stays within 10 s of the log at 350.
A stalled upload was retried after 79 s, and a stalled read or listing after 15 s. The uploader kept 20 segments between the oldest unfinished
one and the newest, so one stall stopped them all. At 350 MB/s, a stall comes every 3 s or so.

## Options

| Option | Result |
|---|---|
| Shorter timeouts | Not built. They cancel a slow upload that makes progress, which then never ends on a slow link. |
| Hedge after a fixed delay | Not built. No delay suits both a 100-byte read and 8 MiB on a slow link. |
| Hedge after 3 times the mean latency of the request's class | Chosen. A class is the method, the top directory and the size's power of two. At most four hedges run at once. |
| Limit connections, not the distance to the oldest upload | Chosen. Readers already look for a gap in the last 560 MiB, which is 20 segments of the largest size and 70 ordinary ones. |

Of the writes, only new log segments are hedged. A cancelled attempt can still be stored later, which would bring back a deleted pin or an
overwritten object. A hedge first checks the archive's identity, as a retry does. Its own failure is ignored, since S3 answers 409 while
the first attempt is in progress.

## Results

`measure_archive DIR --database-mb 1 --upload-mb-per-second N` writes half-compressible log for 20 s to three replicas, with SeaweedFS behind a proxy, all in memory.
They shared 12 or 16 CPUs of a busy 2.1 GHz Intel VM. Hedging and the wider window were not measured separately.

| Log, MB/s | Archived before, MB/s; longest lag | After |
|---|---|---|
| 350 | 175; 10.0 s, and growing | 342; 3.9 s, and 341; 3.3 s |
| 700 | 41, 45 and 159; 15 to 19 s | 359, 288 and 416; 8 to 11 s, and growing |

The first figure of each "after", and the 288, are from the development profile. One more run at 700 printed no result; its error was not kept.

That met the goal at 350, and missed the one at 700. The guess was too few connections, or compression inside a connection's permit.

## Twice the rated log

SeaweedFS alone, on twelve idle 2.1 GHz CPUs, takes objects of 4.26 MB at 726, 1,000 and 882 MB/s over 8, 20 and 60 connections, for 11 CPU seconds a gigabyte. The log needs 355 MB/s of that, and so four of the twelve CPUs.
The first limit was the uploader's thread. It was 75% busy, and waited for the disk for the rest. Half of its time went to the page faults of each new 8 MiB buffer, and a quarter to SHA-256.

The runs take 9 s, since these replicas do not trim and all files are in memory. The second half shows the rate once the uploads have begun; above the log's rate, they are catching up. The log saved 686 to 698 MB/s.

| Uploader | Archived, MB/s | In the second half | Longest lag, s |
|---|---|---|---|
| Before (10 s) | 395 | 448 | 4.3 |
| Two threads hash and send | 370 | 584 | 4.3 |
| Instead, segment buffers are reused | 526 | 650 | 2.2 |
| Both | 440 | 731 | 4.1 |
| **Both, and 40 connections instead of 20** | 635, 664, 605 | 753, 803, 712 | 1.7, 1.4, 1.9 |
| The same, in a run whose log saved only 611 MB/s | 361 | 666 | 4.2 |
| The same at 350 MB/s, for 18 s | 341 | 350 | 1.5 |

Every row after the first also compresses into the object, without a copy. Stalls are random, so single runs rank the changes only roughly. Compression stays inside the permit, which also bounds its memory: 40 segments take 170 to 340 MB.

**The uploads now keep up with 700 MB/s, with little to spare, in runs of 9 s.** Three runs with these changes fell 4 s behind in their first half, which was not traced. The lag was always 4.1 to 4.3 s, also at 170 MB/s, so it is no limit of the rate. A guess: the replicas' first writes of a new archive's owner conflict, and a standby takes over after 3 s.
The next limit is the span of 560 MiB, 0.8 s of this log, which a hedged upload nearly uses up. Readers assume it, so it is part of the format.

## Checksums and keys

Object Lock needs a checksum header on every write. CRC-64 is cheaper than SHA-256, but fewer stores accept it. One SHA-256 digest serves both the
header and the signature.

The library tries one source of keys after another, and ends at the instance metadata service. `role_source` names one source, and a missing variable
is an error, so a misconfigured pod cannot silently use its machine's role. Mocks on loopback test three sources. The ECS agent has a fixed address, so
`AWS_CONTAINER_CREDENTIALS_RELATIVE_URI` is untested. No real AWS service has been used.
On SeaweedFS, a bucket with a default retention in compliance mode took uploads and rebuilt a wiped page server.
