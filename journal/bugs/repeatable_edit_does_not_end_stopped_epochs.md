# A restart judged clamped weights

**Found by** an independent test of the adapter. After an early stop and a clamp, the restart trained further epochs. With a clamp in each epoch, it saved a wrong score.

**Cause.** Only a named edit ended epochs that were left, and saved `state`.

**Fix.** A repeatable edit between loops does both. It waits for nobody, so only a script that has judged edited weights is given the saved state.

**Set aside.** It does not end epochs that were left amid a loop or after `stop_job()`. A preempted script also comes to its last clamp, and would lose the rest of its run.

**Cost.** A commit for each such edit in an epoch.

**Test.** The script of this name in tests/bugs, and `test_state_edit_places.py`.
