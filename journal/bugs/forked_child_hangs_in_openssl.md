# A forked child hung in `connect()`

**Found by** an independent test of the core, in about one child of forty that were forked just after the parent's first push.

**Cause.** A network thread of the parent was inside OpenSSL for a handshake, and the child inherited one of its locks as held.

**Fix.** Every use of OpenSSL already held a shared lock, for the sake of the exit. A fork now takes that lock, and new uses queue behind it.

**Cost.** A fork waits for the handshake steps or TLS records that are under way.

**Test.** `Fork.WaitsUntilNoThreadIsInsideOpenSsl`. The tester's script forks for 40 s in the hope of the race, so it was run but not kept.
