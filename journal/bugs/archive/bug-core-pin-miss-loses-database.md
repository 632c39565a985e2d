# A false listing of `pins/` deleted WAL that recovery needed

- **Found by:** a model testing the core.
- **Symptom:** one S3 reply had status 200 and an `<Error>` body, and no primary started again.
- **Cause:** the S3 library reads any XML document as an empty listing.
- **Fix:** a listing must be a `ListBucketResult`, with a continuation token if it is truncated. Any other reply is retried.
- **Test:** `reply_that_is_no_complete_listing_is_retried`.
- **Cost:** each listing is parsed twice.
