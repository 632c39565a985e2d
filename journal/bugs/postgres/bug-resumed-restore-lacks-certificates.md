# A resumed `restore --dir` left a cluster without certificates

- **Found by:** a model testing the operator's tools and the clients.
- **Symptom:** exit status 0, and `dev up` failed.
- **Cause:** an existing `cluster.toml` was taken for a complete cluster.
- **Fix:** missing certificates are written.
- **Test:** `archive_commands_need_no_certificates_and_restore_keeps_tls`.
- **Cost:** none.
