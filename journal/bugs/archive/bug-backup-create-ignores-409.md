# `archive create` succeeded without an archive

- **Found by:** a model testing backups.
- **Symptom:** after two 409 replies, exit status 0 and no `identity`.
- **Cause:** the S3 library maps 409 to "already exists", and the command did not read the identity back.
- **Fix:** 409 is retried, and `archive create` checks that the stored identity is its own.
- **Test:** `conflict_reply_does_not_mean_that_the_object_exists`.
- **Cost:** one read.
