# `go-on` could not give up two disks while etcd ran

An independent test of recovery found it. Two replicas had lost their disks and the third was behind. The command timed out, but worked once all nodes had been restarted.

**Cause.** Only a recovery weighs the operator's word, and the coordinator was in none. And a recovery gave a commit up only if the record was unproved.

**Fix.** The command makes a coordinator recover if a shard answers and has no majority that serves. A recovery that has heard everybody, and found the commit nowhere, stays where it is, and may give it up.
With several shards the others cannot go back, so the command refuses at once.

**Test.** The script of this name.
