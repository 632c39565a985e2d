# The stock `restore` refused a custom format after it had pinned the source

Found by a model following the manual.

**Symptom.** It announced that the nodes could start, failed, and left a pin.

**Cause.** The format was looked up only for the copy.

**Fix.** It is looked up before the first write.

**Test.** In the cluster tests, `restore_without_its_record_format_writes_nothing`.
