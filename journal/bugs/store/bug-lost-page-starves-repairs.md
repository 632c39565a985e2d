# A page that no copy had stopped the repair of others

- **Found by:** a model testing the store's fixes.
- **Symptom:** a page with one intact copy was still damaged after 28 s.
- **Cause:** the repair always took the lowest damaged page id.
- **Fix:** damaged pages take turns.
- **Test:** `page_that_is_reported_again_does_not_hold_up_the_repair_of_another`.
- **Cost:** none.
