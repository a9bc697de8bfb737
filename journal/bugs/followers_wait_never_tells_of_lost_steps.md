# A follower's `wait` never tells of lost steps

**Found by** an independent test of the fence against abandoned histories. It hung, or blamed the coordinators.

**Cause.** It raised a refusal only if the follower had no version yet.

**Fix.** It raises once a coordinator has refused the follower since the call began, or at its deadline if the refusal stands. Raising an earlier refusal at once would be wrong just after the good disks return. Raising every refusal would end a wait while a rebuilt job is half restored.

**Cost.** None.

**Test.** `followers_wait_never_tells_of_lost_steps.py` in tests/bugs.
