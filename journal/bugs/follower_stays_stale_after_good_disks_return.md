# A follower stays stale after the good disks return

**Found by** an independent test of the fence against abandoned histories. 0.8.0 went on.

**Cause,** from reading. The fence refuses a client at once, and for good. It stays, since without it acknowledged steps are lost.

**Open.** No fix has been tried.

**Test.** `follower_stays_stale_after_good_disks_return.py` in tests/bugs is expected to fail.
