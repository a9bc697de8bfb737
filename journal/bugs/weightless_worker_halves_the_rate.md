# A worker with only weightless steps halved a trainer's rate

Found by an independent test of the weighing. Beside a logger, each step of 1 moved the weight by about 0.6.

**Cause:** the coordinator counted every parked worker as a trainer. In the ledger, any step or rejoin kept a worker's old weight alive.

**Fix:** only a step with weight does. See [the account](../one-weight-for-each-example.md), also for the costs.

**Tests:** `tests/bugs/40-weighing-and-expiry/weightless_worker_halves_the_rate.py`, `Fleets.AWorkerWithOnlyWeightlessStepsNeverCounts` and `Fleets.NeitherWeightlessStepsNorRejoinsKeepAWorkerIn`.
