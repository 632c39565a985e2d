# The stream could not use a client certificate of X.509 version 1

**Found by** a model testing the stream.

**Symptom.** The stream exited with `UnsupportedCertVersion`, although `psql` connected. OpenSSL before 3.2 creates such certificates by default.

**Cause.** rustls parses the certificate with webpki to compare it with the key.

**Fix.** The stream makes that comparison itself, and its errors name `sslcert` and `sslkey`. RSA-PSS keys, and a server's P-521 key under TLS 1.2, remain unsupported.

**Test.** `stream_accepts_the_connections_that_libpq_accepts`.

**Cost.** None.
