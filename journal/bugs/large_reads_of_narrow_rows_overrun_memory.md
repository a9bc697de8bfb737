# Large reads of narrow rows took all replicas past their memory

**Found by** an independent test of the core. Sixteen observers each read 9 million rows of width 1 at once, and the replicas' peaks reached 932 MB of 400.

**Cause.** Only answers waited for a turn. A query, 8 bytes a key, was sent unasked and kept while it waited, and for narrow rows it is larger than its answer.

**Fix.** A query of over 512 KiB is only announced, as a large push is. The replica asks for it once it has the memory, or holds no other. Cutting such reads up at the client would not do: enough clients overrun any memory, and a shard would answer at several versions.

**Cost.** One more round trip for a read of over 65,536 keys from one shard.

**Test.** The script of this name. The simulator draws small limits, so its search announces queries too.
