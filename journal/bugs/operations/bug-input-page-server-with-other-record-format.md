# A page server with another `record_format` served wrong pages

- **Found by:** a model testing input and configuration.
- **Symptom:** an empty page server with the `cluster.toml` from before an import copied its shards, and returned pages without checksums.
- **Cause:** a node compared the fixed settings only with its own directory, and an empty directory accepts any.
- **Fix:** nodes offer protocol version 2, whose handshake reply holds the fixed settings, and close a connection whose settings differ. A
  page server exits when a majority of replicas differs.
- **Rejected:** settings in the replicated state, which replicas of earlier releases cannot decode.
- **Test:** `empty_page_server_with_another_fixed_setting_exits`.
- **Cost:** a protocol version between nodes, without another round trip. A peer of an earlier release states no settings, and is not
  checked.
