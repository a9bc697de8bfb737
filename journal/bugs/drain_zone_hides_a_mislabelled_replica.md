# `drain ZONE` said that no shard depended on a zone whose host had a replica

**Found by** an independent test of the operator's tools. The replica's entry named another zone than the rest of its host. An entry with no `zone` was drained, since it has its host's.

**Cause.** `drain` looked only at each entry's `zone`, also for its report.

**Fix.** The report covers every node on the zone's hosts, as `can-stop` does. Such a replica is named, also under `staying`, with the command that moves it.

**Not taken.** Moving it too. Nothing says which entry is wrong: a member of etcd that was moved with its old `zone` would have `drain` empty a host of another zone, or
refuse for lack of spares. So the exit code is still 0, as it is when a coordinator stays.

**Test.** The script of this name.
