# `certs` wrote a certificate that nobody accepts

**Found by** an independent test of the ports and certificates. With a new authority appended to `ca.pem` and its key as `ca.key`, `certs` succeeded, and no new connection could be made.

**Cause.** The first certificate of the file was named as the issuer, whichever key signed. Nodes took up any certificate that matched its key.

**Fix.** The issuer is the certificate that matches the key, and the result is verified before a file is written. A process whose certificate verifies against its `ca` takes up no renewal that does not.

**Test.** `tests/bugs/22-ports-and-certificates/certs_wrong_issuer.sh`, `TlsTest.TheIssuerIsTheAuthorityWhoseKeyIsThere` and `TlsTest.KeepsItsCertificateUntil...`.
