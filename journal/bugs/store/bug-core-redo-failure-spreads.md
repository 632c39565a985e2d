# Redo failures of a server with the wrong format spread

- **Found by:** a model testing the core.
- **Symptom:** correct servers copied its error markers, and 40 of 40 reads failed for good.
- **Cause:** see ../operations/bug-input-page-server-with-other-record-format.md. Among servers of one format, a redo failure is deterministic, so copying
  it is right.
- **Fix:** that handshake also guards the connections that copy shards.
- **Test:** `empty_page_server_with_another_fixed_setting_exits`.
- **Cost:** none beyond that fix's.
