# `init` doubled the brackets of an IPv6 host

**Found by** an independent test of the operator's tools. The host `[::1]` gave addresses like `[[::1]]:7100`.

**Cause.** The list of hosts was taken word for word.

**Fix.** A host is read as in any address, so it may have brackets or not.

**Test.** The script of this name.
