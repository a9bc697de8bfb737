# A failover cut a frozen worker's patience in lockstep

**Found by** an independent test of the modes. It was given up after 2 s and not 10, and the other took clocks alone.

**Cause.** A new coordinator took a worker that it had not heard for one whose connection was lost.

**Fix.** Only a connection that it has seen end is lost. See [the cost](../a-workers-own-pace.md#a-new-coordinator-in-lockstep).

**Test.** `tests/bugs/50-gray-failures/failover_cuts_a_stalled_workers_patience.py`, and `Patience.InLockstepOutlastsAChangeOfCoordinator`.
