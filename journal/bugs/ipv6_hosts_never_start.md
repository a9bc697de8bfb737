# A job on IPv6 addresses never started

**Found by** an independent test of the operator's tools. The hosts could not ask each other about etcd if an address had a letter.

**Cause.** cpp-httplib 0.11 reads only digits between a URL's brackets.

**Fix.** The client is made from the host and the port.

**Test.** `tests/bugs/24-operator/ipv6_hosts_never_start.sh`.
