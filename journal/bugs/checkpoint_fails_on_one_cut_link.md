# One cut link made every checkpoint of a job with many shards fail

**Found by** an independent test of the operator's tools.

**Cause.** The command waited 10 s for each shard's silent source in turn, and the other shards dropped their images after 60 s. A slow destination could do the same.

**Fix.** It first asks all replicas at once, for 2 s at most, and prefers those that answer. While it copies, it reminds every source each 15 s. If a source has dropped
the image, as when more than three checkpoints run together, it tries up to eight times, after random pauses.

**Test.** The script of this name.
