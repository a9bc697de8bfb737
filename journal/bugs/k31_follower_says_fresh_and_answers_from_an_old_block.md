# A follower says fresh, and answers from an old block

**Found by** an independent test of serving. `staleness` was under a second while calls were five seconds old.

**Cause.** It was that of the newest version fetched, while an open block gives all calls its own.

**Fix.** Each version keeps the last time at which it was known to be whole, and `staleness` is of the version that the next call would get. Calls still share an open block's version, since the block may have handed them to a pool.

**Cost.** None.

**Test.** `k31_follower_says_fresh_and_answers_from_an_old_block.py` in tests/bugs.
