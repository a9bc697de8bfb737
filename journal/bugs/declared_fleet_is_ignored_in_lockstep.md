# A declared fleet was ignored in lockstep

**Found by** an independent test of the modes. After a switch to lockstep, the last of four ranks moved its rows four times as far as the others had.

**Cause.** A clock in lockstep was always the steps that it had.

**Fix.** Once a job has taken a step outside lockstep, a clock that lacks declared ranks is weighed by the declared fleet. A job that is in lockstep throughout still equals one process. Going by each turn's history would miss a rank that joins late, since a new name begins at a turn that nobody has taken.

**Test.** `test_a_declared_rank_alone_in_lockstep_weighs_as_the_others_did` in `tests/python/test_weighing.py`.
