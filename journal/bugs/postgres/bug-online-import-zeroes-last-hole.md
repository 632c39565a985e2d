# `import --online` zeroed a live page under a trailing hole

- **Found by:** a model testing the operator's tools and the clients.
- **Symptom:** a sparse file of 100 blocks replaced block 99 with zeros.
- **Cause:** the last page of a trailing hole was appended as an image, to set the file's size.
- **Fix:** it is appended as an empty write, which creates a missing page and leaves an existing one.
- **Test:** `online_import_leaves_the_pages_under_a_trailing_hole`.
- **Cost:** none.
