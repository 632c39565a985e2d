# Binding a page server's files to each other

**Problem.** With `lineage-0.toml` deleted after a new log epoch, a server returned the page `oldlog`: half from each log.
A directory without its TOML files was adopted by any cluster. No store file named its store, and checksums were salted
with addresses that all stores share.

| Option | Result |
|---|---|
| Refuse a missing lineage file | Misses an old store beside a newer lineage file, which gives the same mixed page. Kept only for manifests of 0.1.0. |
| The origin of the received position in the manifest | Chosen. It is atomic with the data, and the lineage file becomes a cache. |
| A header in each file | Not built: it moves every offset, and cannot detect an older version without a write for each commit. |
| Verify sample images at startup | Not built: one rotten page would cost the whole store. |
| The manifest names each file's last write | Chosen: a checksum of each journal's last block, and one 8 KiB marker for each commit that wrote images. |
| A random first journal address | Chosen. It salts every entry for its store with no change to the hot path. Addresses in checkpoints take up to 7 bytes. |

The new fields follow the old ones in the manifest, so the format version stays 1.

**Records at one position.** Applying two payloads for a page at one position would need an order within a position in
the store, transfers and the archive. The leader already splits each batch, so it now checks the rules of `RecordSink` there.
