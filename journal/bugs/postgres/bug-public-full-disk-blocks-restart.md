# A node never restarted if its old files left less room than `--page-cache-size`

- **Found by:** a model that compared public reports of other systems.
- **Symptom:** After WAL had filled its disk, the node refused each start for lack of space.
- **Cause:** It sized the cache before it removed the previous run's files.
- **Fix:** It does so afterwards. In a directory that has had a run, a cache that does not fit takes half of the free space, with a warning.
- **Test:** `restart_shrinks_a_page_cache_that_no_longer_fits`.
