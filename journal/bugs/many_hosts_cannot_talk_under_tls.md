# A job on many hosts refuses its own certificate

**Found by** an independent test of the deployment, with 256 hosts under Kubernetes' full names.

**Cause.** The nodes' one certificate names every host, and a peer took 16 KiB of certificates at most.

**Fix.** The limit is 256 KiB, and an authority refuses a list of names that would not fit.

**Cost.** A connection that has yet to authenticate can make a node hold that much, so the 1,024 that a port allows can take 256 MiB.

**Test.** `many_hosts_cannot_talk_under_tls.py` in tests/bugs.
