# A child hangs after `fork`

**Found by** the chaos run under AddressSanitizer, which once hung for good.

**Cause.** The buffer pool's handler for `fork` allocated a new pool in the child, while another thread of the parent had held the allocator's lock. glibc's allocator is safe there, and others need not be.

**Fix.** The handler only forgets the pool, and its first user makes a new one.

**Test.** The `sanitizers` stage, by chance only.
