# An outage of the network used up spares

An independent test of spare machines found it. After 65 s with every link cut, the replicas that were heard a moment later than their peers were replaced at once.

**Cause.** `replace_timeout` ran while nothing could have been heard. The same held for etcd's seats and for the retiring of machines, which are for good.

**Fix.** All three take their patience from one place. Nobody is replaced while the coordinator reaches no majority of some shard, lacks etcd or is stopped, nor for as long again afterwards, up to `replace_timeout`.
Starting the time afresh was rejected, since a hiccup every half minute would then put a replacement off for ever.

**Test.** `SpareMachines.AnOutageOfAllLinksUsesNoneUp`.
