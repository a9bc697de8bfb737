# A barrier in lockstep stayed shut beside a trainer

**Found by** an independent test of the core. Its 24 ranks were called back and parked again without end.

**Cause.** They had to be live at one moment, and each of the trainer's pushes parked some.

**Fix.** A worker that is called does not agree to be parked until it has passed. See [the design](../meetings.md).

**Cost.** The trainer waits meanwhile, for `idle_timeout` if one of them has just fallen silent.

**Test.** `tests/bugs/37-barriers-and-stops/lockstep_barrier_livelocks_beside_a_trainer.py`.
