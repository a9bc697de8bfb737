# A follower's `wait` never tells of lost steps

**Found by** an independent test of the fence against abandoned histories. It hung, or blamed the coordinators.

**Cause,** from reading. It raises the refusal only if the follower has no version yet.

**Open.** No fix has been tried.

**Test.** `followers_wait_never_tells_of_lost_steps.py` in tests/bugs is expected to fail.
