# A rollback undid a finished loop, and nobody was told

**Found by** an independent test of the operator's tools. A rank had trained its batches and waited at a barrier. The rollback was not refused, since the rank was connected, and it closed with no error.

**Cause.** Only a running loop looked for rollbacks, and only for its own steps. So the same happened to a loop that was left, and to every loop before the one that went back.

**Fix.** The worker keeps the last step of each loop over its own batches (`_loop_ends.py`). `close()` raises `RolledBack` if [the job lacks one](second_step_hides_a_rollback_from_its_loop.md),
unless the script knows of that rollback: a loop has raised, the script has made it itself, or it has begun a loop after asking for its cursor or `rolled_back_at`.

**Rejected.** To raise at the next barrier or loop would end a fleet in mid-run that goes on by itself today. To raise for every undone loop would fail a script that rolls back and trains again.

**Cost.** Eight bytes for each loop. A script with a loop for each epoch now ends with an error if an operator has undone an earlier epoch.

**Test.** The script of this name in `tests/bugs/35-own-batches`, and `tests/python/test_rollback_loops.py`.
