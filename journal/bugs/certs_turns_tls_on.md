# `certs` split a job without TLS

**Found by** an independent test of the ports and certificates. The manual's steps for a renewal or a new host turned TLS on in a `trusted_network` job, and each node that restarted was shut out.

**Cause.** `certs` always certified the nodes and appended `[tls]`.

**Fix.** It leaves TLS off, says why, and renews etcd's certificates, if the job file trusts its network or the local cluster is running.

**Cost.** Turning TLS on for a `trusted_network` job now takes removing that line first.

**Test.** `tests/bugs/22-ports-and-certificates/certs_turns_tls_on.py`, and `CredentialsTest.OneCommandMovesAJobToTlsAndRenewsIt`.
