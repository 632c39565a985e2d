# The position of a lost page's overwrite was unreadable

- **Found by:** a model that tested the fixes for 0.4.0 on real processes.
- **Symptom:** a full image replaced a damaged page. Later positions were right, but the image's own position failed its checksum. No release has this bug.
- **Cause:** replay adds a version only at the end of a run, so an earlier position still loaded the damaged image.
- **Fix:** after its retries, a read applies its records without an image. It succeeds if one of them initializes the page.
- **Test:** `position_of_an_initializing_record_needs_no_damaged_image`.
