# A monitor's first stop did nothing

**Found by** an independent test of the core. An earlier run had stopped itself.

**Cause.** Any stop since the caller's last step was taken for the same decision.

**Fix.** It is that only if the caller has had a loop to end. Even then it reaches the workers that have connected since. See [the design](../meetings.md).

**Rejected.** To count every request anew would let a slow rank's stop end the next phase of the ranks that decided with it.

**Test.** `tests/bugs/37-barriers-and-stops/first_stop_after_anothers_does_nothing.py`, and `tests/python/test_barriers.py`.
