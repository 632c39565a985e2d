# Retention deleted the files of a stock server's shutdown

Found by a model testing PostgreSQL.

**Symptom.** A restore at the position of an import or of `end-stream` failed on a missing chunk once a primary had run. After 18 checkpoints, the latter succeeded with
empty unlogged tables and repeating sequences.

**Cause.** Retention counted no chunk of a shutdown, and thinned out the stream's last snapshot like any other.

**Fix.** A stock server's snapshot and all its chunks stay until its position has expired.

**Test.** `metadata::restored_stock_files`.

**Cost.** The archive keeps those files for one `retention`. Files that an earlier release has deleted stay lost.
