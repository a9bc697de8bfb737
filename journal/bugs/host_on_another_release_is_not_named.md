# `status` did not say that a host runs another release

**Found by** an independent test of the upgrade. One host was left on the old release, and `status` advised to start its servers, though they ran. Only the logs named the protocol.

**Cause.** `status` showed every node that did not answer as unreachable, even if it had just been told why.

**Fix.** It asks one node of each silent host, and shows any refusal: another protocol, another job, or another authority.

**Test.** The script of this name.
