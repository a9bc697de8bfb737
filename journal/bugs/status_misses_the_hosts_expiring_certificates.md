# `status` missed the hosts' expiring certificates

**Found by** an independent test of the operator's tools. After `paceline certs`, as for adding a host, `status` warned of nothing, though the old hosts' certificates had two days left.

**Cause.** It judged only the files of its own folder.

**Fix.** Each coordinator and replica tells when the first of its certificates expires, and `status` names the hosts. A host that has only idle spare servers tells nothing.

**Test.** The script of this name.
