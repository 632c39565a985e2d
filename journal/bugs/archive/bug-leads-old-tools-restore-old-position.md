# `restore` of 0.2.0 succeeded with the state of the upgrade

- **Found by:** a model that followed the runbook for a lost site with an old binary.
- **Symptom:** `archive range` printed the position of the upgrade, and a restore there lacked 20 of 25 archived batches.
- **Cause:** releases up to 0.2.0 skip the names of later segments, and nothing that they check had changed.
- **Fix:** `identity` has format version 3, which they refuse and 0.3.0 reads. A log replica rewrites an older one with the same body before it serves.
- **Wrong guess:** that an ordinary compressed object would do. After a retry, 0.3.0 checks that the stored `identity` ends with its body, and would have reported a replaced archive in a rolling upgrade.
  The frame therefore has one raw block. A version 4 would have excluded 0.3.0.
- **Test:** the `stored_data_of_*_opens` tests run each release's `archive range` after the upgrade.
- **Cost:** PostgreSQL nodes of 0.2.0 no longer start on an upgraded cluster. In an archive from before 0.3.0, `archive position` refuses a time before the first segment, since it dated that by `identity`.
