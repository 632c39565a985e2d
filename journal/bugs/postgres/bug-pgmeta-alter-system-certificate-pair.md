# `ALTER SYSTEM` could not switch to a new certificate and key

Found by a model reading the fix of [a bad `ALTER SYSTEM`](bug-pgfail-bad-alter-system-drops-later-edits.md), which caused it.

**Symptom.** `alter system set ssl_cert_file` failed, because the new certificate did not match the old key. The other order failed too.

**Cause.** Each statement was refused unless a node would start with its result.

**Fix.** A statement that changes `ssl_cert_file`, `ssl_key_file` or `ssl_passphrase_command` also saves their previous values, in the user's file
`surgepage.tls-fallback`. A node or a check that fails without those values uses them. So every statement is saved, and every later node starts.

**Test.** `metadata::invalid_configuration::alter_system_switches_to_a_new_certificate_and_key`.

**Cost.** A node that starts between the two statements keeps the previous pair until it restarts. As on stock, a wrong path in these settings is accepted.
Earlier releases do not start between the two statements.

Rejected: keeping the first change only in the primary's directory. A takeover would then lose an acknowledged statement.
