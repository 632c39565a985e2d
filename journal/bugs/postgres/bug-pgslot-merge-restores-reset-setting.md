# A promotion undid `ALTER SYSTEM RESET`

Found by a model testing replication slots.

**Symptom.** The reset setting had its old value again.

**Cause.** The baseline of `postgresql.auto.conf` was empty unless the file was inline, so every old setting passed for a local edit.

**Fix.** The baseline has the file's text wherever it is stored.

**Test.** `metadata::invalid_configuration::promotion_keeps_a_reset_in_an_auto_configuration_that_is_not_inline`.

**Cost.** One archive read for each save, if the file is not inline.
