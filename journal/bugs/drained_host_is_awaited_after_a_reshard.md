# A drained host was awaited after a reshard

An independent test of resharding found it. The host had only a spare member of etcd left, and each power cut needed `go-on`.

**Cause.** A spare member went by the releases of the servers beside it, and there were none.

**Fix.** `drain` and `go-on` [release it by name](../released-spares.md).

**Test.** The script of this name.
