# `certificates create` overwrote the authority's key

- **Found by:** a model reading the operator's tools.
- **Symptom:** with only `authority.pem` missing, the command replaced `authority.key`, so no new credential matched the running nodes. After an
  interrupted first run, it never created `admin.pem`.
- **Cause:** the absence of `authority.pem` alone marked a first run.
- **Fix:** it refuses if the key exists. It writes `reader`, `writer` and `admin` first, and completes them while no node has a credential.
- **Test:** `create_keeps_the_authority_key_and_completes_an_interrupted_run`.
- **Cost:** none.
