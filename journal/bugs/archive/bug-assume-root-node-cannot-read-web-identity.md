# Under root, a compute node could not read its web identity token

- **Found by:** a model that read the S3 library's source.
- **Symptom:** "Failed to read token file: Permission denied".
- **Cause:** the library reads the token on the calling thread, which has only the rights of PostgreSQL's account.
- **Fix:** the provider of every role is polled with the process's rights. An error about the credentials file also no longer quotes an unquoted secret.
- **Test:** `role_reads_its_token_with_the_rights_of_the_process` and `error_quotes_no_secret`.
- **Cost:** under root, about 20 system calls for each S3 request of a compute node.
