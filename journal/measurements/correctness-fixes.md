# Testing the fixes after commit 5d2b380, and their cost

## Cost on the read and commit paths

Three alternating runs each of 5d2b380 and eb13122, on an otherwise idle 32-core AMD EPYC VM. Every answer was right.

```sh
surgepage bench workloads/month-end.toml --output report --scale 0.25 --time-scale 0.0125 --data-scale 0.001 \
    --page-servers 4 --cores-per-server 3 --no-archive --data-dir /dev/shm/surgepage
```

| In the burst: median (range) | 5d2b380 | eb13122 |
|---|---|---|
| Commit p99, ms | 1.98 (1.94-2.02) | 2.13 (2.10-2.16) |
| Log replica CPU, cores | 2.14 (2.10-2.14) | 2.27 (2.22-2.28) |
| Read p99, ms | 0.45 (0.42-0.50) | 0.44 (0.42-0.47) |
| Page server CPU, cores | 5.85 (5.71-5.93) | 5.79 (5.73-5.87) |

The commit path's 6-8% is not attributed to one fix.

The later fixes were measured in the same way, on a host whose contention dominated the latency of three of the six runs:

| In the burst: median (range) | 092edbd | 3784fff9 |
|---|---|---|
| Commit p99, ms | 2.48 (2.18-12.03) | 3.39 (2.45-4.74) |
| Log replica CPU, cores | 2.34 (2.22-2.34) | 2.42 (2.31-2.50) |
| Read p99, ms | 0.69 (0.47-6.27) | 0.98 (0.48-1.72) |
| Page server CPU, cores | 6.10 (5.82-6.17) | 6.04 (5.83-6.15) |

Real disks, the archive and compute nodes' speed were not measured.

## Attempts to break the fixes

Models that wrote none of the fixes each read a part of them, and tested it on real processes. Their finds have their own
files in `bugs/`, or are in [open-bugs-and-leads.md](../reviews/open-bugs-and-leads.md).

| Part, and commit | Fixes that were run | Only read, or not tried | Finds |
|---|---|---|---|
| Store and archive, ca74b5c | Listings, snapshots, repairs, read errors, memory limits, new archives, export, import, restore and `archive position`. 1.7 million pages were checked under faults and upgrades. | False S3 replies, pins, failed archive syncs, full page disks, the store's file lock | 7, of which 2 lost data |
| Log and clients, bbf6a71 | Truncations under pushback, subscriptions, `close`, a plain move of each replica, and a forced recovery. 663,000 pages and 25,000 appends were checked under faults and upgrades, also with TLS. | The split brain of a move, partial frames, sequence replies, certificate expiry, `archive claim`, witnesses, fixed settings, full logs | 6, of which 5 were regressions |
| PostgreSQL, 44dc1c9 | The move, timelines, backups, a lost archive, removed files, long outages and configuration. 39,523 commits were checked under faults and upgrades from both releases. | The other fixes, among them that of command ids; version 18.1, real S3 and damaged imports | 8, of which 4 were regressions |
| Core, 092edbd | Three and five replicas, replaced replicas left running (e9e70d3), full disks, bit rot and relays. 4.3 million pages were checked. | Twelve commits were not run as changes | 5, of which 1 lost data |
| Clients, 092edbd | 14 records of requests, with 445,038 batches and 3.5 million pages: relays, slow disks, power loss, TLS, upgrades and three versions of the Rust client. | Moved replicas, client caps, old Python clients | 7 |
| Operator's tools, 092edbd | False S3 replies, `archive create`, `archive claim`, certificate expiry, 12 upgrades and 5 migrations on full disks. 1.2 million reads were checked. | Pins, failed archive syncs | 10, of which 1 lost data |
| PostgreSQL, 092edbd (two models) | Command ids, timeouts, synchronized slots, 18.1, damaged imports, 119 partitions on S3 over TLS, wraparound and `stream` over TLS. | Wraparound on a streamed primary | 8, of which 2 lost data |
| Store and pushback, d740e0c | Migrated stores, repairs, drains, memory, and upgrades from three releases. | 443f4a8, fairness, slow CPUs, the deadline of repairs | 6, of which 2 were regressions |
| PostgreSQL, d740e0c | WAL continuity, takeover repairs, subtransactions, root's files, and six upgrades with 11,500 commits. | The VACUUM repair, the TLS checks, the import's catalog check | 4, of which 3 were regressions |
| Archive and copies, d740e0c | Delays, retention, exports, copies and moves. 856,000 reads and 130 exports were checked. | Syncs, directory modes, certificates, most of ef3f8ac | 5, of which 2 were regressions |
| Log, clients and pushback, bbd6f7f | Eight records of requests with 119,000 batches, upgrades from three releases with a lease, eight restores, and one PostgreSQL upgrade. | Five leads from reading | 3, all regressions |
| Migrated stores, copies and root's files, 80e7cd7 | Copies of earlier releases' directories, stray files on compute nodes, and upgrades from three releases with 20,843 batches and 185,256 pages. | 79f42e0, 8c64009, 2fe1baa and moves of replicas | 2, of which 1 was a regression |
| Core, 158bcf0 | 952 faults with shard and replica moves, relays, bit rot and low memory. 3.9 million pages were checked. | 2fe1baa, 80e7cd7, 92e4b31, 644b474; subscribers | 1 |
| Clients, 158bcf0 | Ten records of requests with 98 moves of replicas, 49 changes of caps, 217,843 batches and 1.6 million pages. | The role checks | 4 |
| Operator's tools, 158bcf0 (two models) | Runbooks and upgrades with 4.2 million reads; 375 database drops under faults, 48 chained restores, and S3 behind a faulty proxy. | Log objects by shard on S3 | 10, of which 2 lost data |
| PostgreSQL, 158bcf0 (two models) | 42 partitions with 15,068 commits, restores inside DDL, all access methods, and 9,846 pages against a stock standby. | Incremental backups, `pg_upgrade` | 3, of which 1 gave wrong answers in plain use |
| Log and forced recovery, 742b0dd | 40 moves, archive outages and upgrades from three releases, with 79,335 batches. | 43d18ef, delayed requests, the reports of a claim | 4, of which 3 lost data |
| Store and caps, 742b0dd | Large batches, loads, migrated stores, and six fault runs with 717,000 pages. | c4a1d77, accc6f2 with a lagging copy | 3, of which 2 were regressions |
| PostgreSQL, 742b0dd and 89f8705 | 92 imports under DDL, and partitions with 6,166 commits. | The races of 6e07228 and cc37f5f; 1b9f355 | 4, of which 2 were regressions |
| Moves, copies and damaged objects, 89f8705 | Runbooks, claims and forced recoveries, with 1 million reads. | The triggers of 106a562, 4d2c7a8, 43d18ef and 1066793; S3 | 5, of which 2 lost data and 2 were regressions |
| Upgrades, restores and sequences, 0bb5ae1 | 17 upgrades from three releases and 50 restores, with 53,721 batches and 12,596 commits; interrupted restores, and the repair of sequences. | Upgrades on S3 | 2, of which 1 was a regression |
| Core, def0f19 | 556 faults with 3.4 million pages, and 448 moves, outages and restarts. | The rated load, and the deadline of repairs | 6, of which 2 lost data |
| Clients, def0f19 | 19 records of requests with 127,730 batches and 3.3 million pages, ten of them with a custom format; shaped links. | Forced recoveries, pushback and security | 5 |
| Operator's tools, def0f19 | Eight upgrades on S3, 13 losses of a site and 21 forced recoveries. | | 8, of which 2 lost data |
| PostgreSQL, def0f19 | Upgrades from three releases under faults, streams, 1.2 GiB of a slot's WAL and 12,000 tables. | `export`, partitions | 3 |
| Moves, claims and forced recovery, 8a64a34 | Two upgrades with 593,808 reads, and four forced recoveries. | 384815a, bc3847c, 3a49cb9, dbcbb12 and 783d1d0 | 5, of which 3 lost data and 2 were regressions |
| PostgreSQL, e21de70 | An upgrade under kills, 92 stops during starts, and 321 restarts of a stream or its primary. | a796b25, 3a1c84e and 42a9a5e | 5, of which 3 lost data and 2 were regressions |
| Clients, 6f07162 | Shaped links, and three records of requests with about 87,000 batches. | Several writers on one slow link | 4, of which 1 was a regression |
| Claims and moves, 8acdb62 | Three random runs with TLS and an upgrade, with 581,064 reads; claims on logs of 170 MB. | dbcbb12 and 783d1d0 | 4, of which 2 lost data |
| Clients and upgrades, 8acdb62 | 118 faults with 84,932 batches and 745,599 pages; six upgrades from 2a70dea, 5d2b380 and def0f19, and 21 restores. | Older clients | 1, a regression |
| PostgreSQL and upgrades, 8acdb62 | Upgrades from the same releases under faults, with 7,725 commits and nine restores; 14 forced recoveries on S3. | Partitions | 1, a regression that lost data |
| The last fixes, 3784fff9 | ecb05473, de3bb488, 390b9b2e and 102b9fbb. 32 faults with 19,383 batches, and seven rounds of a PostgreSQL upgrade. | A foreign segment at a GiB's end | 2, of which 1 lost data and 1 was a regression |

**No such attempt has been made on a fix that is newer than its part's last commit here.**
