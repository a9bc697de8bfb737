# An assign that timed out landed after a later barrier

**Found by** an independent test of timeouts.

**How it showed.** An editor gave up on a large assign, and passed a barrier. The values arrived a second later.

**Cause.** Only a write, a push or leaving was ordered after a write that its caller had given up.

**Fix.** A pause waits for that write's outcome, and no move at a barrier is announced before it. They do not withdraw it, since a retry inside `paused()` would then never finish, or would be applied twice.

**Cost.** A barrier or a pause takes as long as that upload, which is withdrawn after a minute.

**Tests.** The script, and `tests/python/test_step_fates.py`.
