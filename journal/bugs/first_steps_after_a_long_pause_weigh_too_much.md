# The first steps after a long pause weighed too much

Found by an independent test of the fixes, before their release. Eight ranks' steps weighed 1, 1/2, 1/3 and so on.

**Cause.** A rank that had been parked for `start_timeout` stayed out of the fleet until its next step was saved.

**Fix.** From its rejoin to its first push, it is out only if the others have trained on meanwhile. Marking it active at the rejoin would keep a logger that parks and rejoins in the fleet for ever.

**Test.** `tests/bugs/40-weighing-and-expiry/first_steps_after_a_long_pause_weigh_too_much.py`.
