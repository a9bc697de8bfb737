# Steps on restored old servers were called lost

An independent test of [the fix for forgotten reshards](../forgotten-reshards.md) found it. Old servers from a backup saved steps, and the new ones returned. The job stopped, and said that those steps were on no replica.

**Cause.** A recovery asks only the servers of its own layout, and spoke as if there were no others.

**Fix.** After a reshard it says that the new servers lack them, and how to go on with the old ones. `go-on --history` still cannot choose those.

**Test.** The script of this name.
