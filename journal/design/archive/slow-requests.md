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

**The goal at 350 is met, and that at 700 is missed.** In a profile at 700, the uploader's thread was 59% busy, the store took 2.7 cores, and a fifth of the CPUs was idle. With 20 uploads in
flight, 288 MB/s means 0.58 s for each, against the 0.19 s that sized the window. Compression also holds a connection's permit. More connections are the next thing to try.

## Checksums and keys

Object Lock needs a checksum header on every write. CRC-64 is cheaper than SHA-256, but fewer stores accept it. One SHA-256 digest serves both the
header and the signature.

The library tries one source of keys after another, and ends at the instance metadata service. `role_source` names one source, and a missing variable
is an error, so a misconfigured pod cannot silently use its machine's role. Mocks on loopback test three sources. The ECS agent has a fixed address, so
`AWS_CONTAINER_CREDENTIALS_RELATIVE_URI` is untested. No real AWS service has been used.
On SeaweedFS, a bucket with a default retention in compliance mode took uploads and rebuilt a wiped page server.
