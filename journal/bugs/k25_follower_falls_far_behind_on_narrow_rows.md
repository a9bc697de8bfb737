# A follower falls far behind on narrow rows

**Found by** an independent test of the system's limits. At a million narrow rows a second, a follower served weights that were hundreds of rounds old. Its `staleness` showed that.

**Cause.** Suspected: it asks for one small page of a shard at a time, and each waits behind the rounds that are applied meanwhile.

**Not fixed.** It is a matter of pace, so it has no test in the suite.
