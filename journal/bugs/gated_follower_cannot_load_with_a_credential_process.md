# A gated follower could not load with a slow credential_process

An independent review of the fix of [a follower's loaded files](gated_follower_stays_fresh_when_its_file_is_gone.md) found it, before any release.

**Cause.** The look at those files had a client of its own with half a second of patience, which also bounded the wait for keys.

**Fix.** The look uses the load's client, in another thread.

**Test.** `test_a_follower_waits_for_a_slow_credential_process`.
