# An ended lease of 0.1.0 is "never granted"

- **Found by:** a model testing the operator's tools.
- **Symptom:** Its renewal got `invalid` instead of `lease_ended`.
- **Cause:** 0.1.0 counted lease ids from 1.
- **Fix:** The log remembers the last such id.
- **Test:** `ended_lease_of_version_1_is_known_to_have_been_granted`.
- **Cost:** One annotation.
