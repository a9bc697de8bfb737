# An operator's own authority blocked a new secret

**Found by** an independent test of the operator's tools, before the release. `credentials` asked for `certs`, which refused, so the stopped job stayed down.

**Cause.** `certs` gave up at the nodes' certificates before it came to etcd's. And an authority's tie to the old secret counted even if the job did not use that authority.

**Fix.** `certs` renews what the folder can sign, and says what it leaves. It refuses only if that is nothing. Only the ties of authorities in use count.
A second new secret also overwrote the files that the first had kept, so those are now numbered.

**Test.** The script of this name, with its variants, and `TlsTest.EveryReplacedAuthorityIsKeptAndItsKeyStaysPrivate`.
