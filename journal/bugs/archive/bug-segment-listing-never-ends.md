# A listing of the archived log followed a fast uploader without end

- **Found by:** a model reading the code of the uploads.
- **Symptom:** on a store whose listing takes longer than a segment takes to fill, 24 ms in a burst, `list_segments_after` returned only when the uploads paused. Until then the other replicas reported no progress, and did not trim.
- **Cause:** it listed again until a listing had no new segment.
- **Fix:** it lists again only if the log can continue in a directory that it has not listed.
- **Test:** `listing_of_segments_ends_although_uploads_are_faster`.
