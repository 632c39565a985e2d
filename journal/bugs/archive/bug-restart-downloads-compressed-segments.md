# A restarted replica downloaded every compressed segment that it had not trimmed

- **Found by:** a model reading the code of the uploads.
- **Symptom:** not reproduced at size. After a restart in a burst, a replica would download up to `max_apply_lag` of log, one segment at a time, before it uploads or trims.
- **Cause:** of the segments whose checksums it no longer has, it means to compare the eight newest and the truncated ones. It took an object that is smaller than its log for truncated, which every compressed one is.
- **Fix:** the header of such an object states its length, and 64 headers are read at once.
- **Test:** `compressed_segment_without_a_known_checksum_is_suspect_only_if_truncated`.
- **Cost:** as before compression, a restarted replica does not notice other damage in the older segments. The archive's scrub does.
