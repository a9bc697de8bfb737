# A rank that cleared a stop after the barrier was left behind

**Found by** an independent test of the core. Rank 0 took a checkpoint between the barrier and `clear_stop()`, and rank 1 trained alone meanwhile.

**Cause.** A stopped worker was parked as soon as anyone waited for it, even if it had just met the others.

**Fix.** In lockstep, a stopped worker that has paused or passed a barrier before its next clock still counts as paused.

**Cost.** Such a rank that neither trains nor closes holds those that paused with it for `start_timeout`, as it would inside `paused()`.

**Test.** The script of this name in `tests/bugs/37-barriers-and-stops`, and `tests/sim/pauses_test.cc`.
