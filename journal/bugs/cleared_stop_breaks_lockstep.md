# After a cleared stop, the first rank trained alone

**Found by** an independent test of the core. The other was parked while its loader started.

**Cause.** A worker reported itself stopped until its next step, and not until `clear_stop()`.

**Fix.** `client/stops` has the only answer. A pause also counts before a stop, so stopped ranks that meet at a barrier go on together. See [the design](../meetings.md).

**Test.** `tests/bugs/37-barriers-and-stops/cleared_stop_breaks_lockstep.py`.
