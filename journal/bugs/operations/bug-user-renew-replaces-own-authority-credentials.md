# `certificates renew` replaced a company's credentials with untrusted ones

- **Found by:** a model that followed the manual's steps for an authority of one's own.
- **Symptom:** the command succeeded, and overwrote every credential and its key with one that no node trusts.
- **Cause:** the `authority.key` of `init` remained, and nothing compared it with `authority.pem`. `remove-old-authorities` would likewise have replaced the company's authority.
- **Fix:** one function reads the signer for every command, and refuses one that `authority.pem` lacks.
- **Test:** `no_command_signs_with_an_authority_that_the_nodes_do_not_trust`.
- **Cost:** none.
