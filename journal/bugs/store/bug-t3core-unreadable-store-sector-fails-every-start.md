# One unreadable sector failed every start of a page server

- **Found by:** a model reading the code; a model testing the core reproduced it.
- **Symptom:** the server exited with `Input/output error`, which named no file, although another copy had its pages.
- **Cause:** only a failed checksum made a store corrupt, and the manifest's four blocks were read in one request.
- **Fix:** an unreadable block of the manifest is replaced by its twin. Any other read that fails three times, while the disk reads the manifest in
  between, makes the store corrupt, so it is set aside and rebuilt. A disk that fails every read still stops the start, and changes nothing.
- **Test:** `only_a_sector_that_stays_unreadable_and_has_no_copy_makes_a_store_corrupt`.
- **Cost:** none.
