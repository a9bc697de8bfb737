# A Shampoo matrix put several times its limit on one shard

**Found by** an independent test of the core.

**Cause.** Its bytes were divided evenly among the shards. Stripes are cut by weights, and a thin last band of blocks has few weights but large roots.

**Fix.** A declaration and a restore measure the fullest shard. Cutting stripes by bytes would have moved stored tables.

**Test.** The script of this name.
