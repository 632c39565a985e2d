# A copy of a damaged page gave a wrong file size

- **Found by:** a model testing the core.
- **Symptom:** under `no_archive`, a new copy gave size 1 instead of 2 at a leased position.
- **Cause:** sizes come from the installed intervals, and the damaged page's history was not among them.
- **Fix:** the copy marks that file's size as unknown at those positions, and answers `corrupt`.
- **Test:** `copy_of_a_damaged_page_gives_no_wrong_file_size`.
- **Cost:** that copy refuses the file's size until the horizon passes the copy.
