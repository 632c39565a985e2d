# A flipped bit is taken for a torn tail

- **Found by:** a model testing the log service.
- **Symptom:** After a reboot, two replicas silently dropped sixteen saved batches, and a leader without them was elected.
- **Cause:** Without the mark, nothing showed how far the newest segment had been synced.
- **Fix:** Each write ends with a record of the index that was synced before it, and a log that is idle for 20 ms rewrites
  that record with its last index. A log that ends before that index is `stale`. Still undetected: damage that also destroys
  this record, and damage in the last write before a power loss.
- **Rejected:** Taking any valid later entry as evidence. A torn group write leaves those too.
- **Test:** `flipped_bit_is_reported_without_the_mark_unless_nothing_is_lost`. The simulator checks that no torn write is
  called damage.
- **Cost:** Up to 1 KiB more in each write, one unsynced write when the log becomes idle, and a read of 32 MiB after a
  reboot. Earlier releases ignore the record.
