# An edit did not wait for a rank that was one pass behind

**Found by** an independent test of the adapter. That rank saved edited weights.

**Cause.** Each pass has a barrier of its own, and the edit waited only at the latest.

**Fix.** It first waits at each barrier that its script has left since its last such wait. See [the design](../meetings.md).

**Rejected.** With one barrier for the whole script, a script that begins at a later pass would count differently.

**Cost.** A round for each of those barriers. A process that has an `Optimizer` and never loops is now waited for after a pass too, as the manual has always said.

**Test.** `tests/bugs/37-barriers-and-stops/edit_does_not_wait_for_a_rank_one_pass_behind.py`, and `tests/python/adapter/test_state_meetings.py`.
