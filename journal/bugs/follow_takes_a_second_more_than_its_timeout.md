# follow took a second more than its timeout

An independent test found it, with the job down.

**Cause.** The follower's end waited a second to release snapshots, though it had taken none.

**Fix.** It waits only if it has asked for one.

**Test.** None, since it is a matter of one second.
