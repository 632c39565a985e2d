# A commit logged a page of a relation that it had not locked

**Found by** a model reading the page images of a commit.

**Symptom.** A transaction created a table's visibility map in a subtransaction and rolled that back. Its commit still logged an image of the map.
An image that follows another session's truncation would undo it on the page servers. Only the image was reproduced, not that race.

**Cause.** The commit examined every file that the transaction had created, also new forks and segments of existing relations.

**Fix.** It examines only the files of relations that the transaction has created, which no other session can see.

**Test.** `incomplete_wal::commit_logs_no_image_of_a_relation_whose_lock_it_has_released`.

**Cost.** None.
