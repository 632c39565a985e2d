# A replica with another `record_format` led the log

- **Found by:** a model testing input and configuration.
- **Symptom:** it refused valid WAL, and saved a native record in a PostgreSQL log.
- **Cause:** see bug-input-page-server-with-other-record-format.md.
- **Fix:** the same handshake. The replica gets no entry and no vote, and `status` names the setting.
- **Test:** `empty_replica_with_another_fixed_setting_gets_no_entry`, which replaces a test that let such a replica replicate.
- **Cost:** none beyond that fix's.
