# Validating a stock primary's certificate

`postgres stream` must accept what libpq accepts. webpki refuses three kinds of certificate that PostgreSQL's manual creates: version 1, marked as a CA,
and with the host only in the common name. 0.2.0 therefore validated such paths with 150 lines of its own.

| Option | Verdict |
|---|---|
| The `openssl` crate with the system's library | Exactly libpq's behavior, but every build needs its headers, and every host its shared library. |
| The same, vendored | Needs Perl and make, and builds a second TLS library. |
| The same on AWS-LC | Needs bindgen and libclang, and another version of AWS-LC than rustls has. |
| **`X509_verify_cert` of the AWS-LC that is already linked** | Chosen. It descends from OpenSSL's, and costs one unsafe block. |

The library now builds the path, and checks validity, CA flags, path lengths, key usage and name constraints. The last now also apply to a common name,
where 0.2.0 refused them. Two checks stay ours. One is the host's name, which libpq also matches itself. The other refuses SHA-1 and MD5, since AWS-LC has no security levels.
`stream_accepts_the_connections_that_libpq_accepts` compares 13 server certificates with libpq.

## The TLS record layer against rustls

`fuzzed_records_are_opened_as_by_rustls` sends the same script of padded, empty, misplaced and damaged records to both. In 3,000 seeds, ours delivered
nothing that rustls refused, and all the data of every valid script.
