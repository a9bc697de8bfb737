# A follower stays stale after the good disks return

**Found by** an independent test of the fence against abandoned histories. 0.8.0 went on.

**Cause.** The fence refused a client at once, and for good.

**Fix.** A refused client that is no worker goes on beating, with no commands. It goes on when a view of a later term lists the term of the version that it has seen. A view of that very term proves nothing, since it may have been on its way. A worker stays refused.

**Cost.** The coordinator confirms its generation for a refused reader's beats, for as long as that reader runs.

**Test.** `follower_stays_stale_after_good_disks_return.py` in tests/bugs, and `SeenHistory` in tests/sim/lineage_test.cc.
