# A misdirected write was served if pages end with their own CRC-32C

- **Found by:** a model testing the page store.
- **Symptom:** a read of page 1:0 returned page 1:1.
- **Cause:** the catalog's checksum of an image was its CRC-32C, which is the same for all such pages, whatever the seed.
- **Fix:** images and runs are checked with 32 bits of XXH3, which the catalog holds for each page and version. A stored CRC is still
  accepted, and the scrub replaces an image's once it has verified it.
- **Test:** `misdirected_write_of_a_page_with_a_crc_trailer_is_detected` and
  `a_version_2_store_opens_whole_and_the_scrub_replaces_its_crcs`.
- **Cost:** store format 3, which earlier releases refuse. Accepting either value makes random damage pass with a probability of 2^-31. Old
  images keep their CRC until the first scrub, about a day. The hash's speed was not measured.
