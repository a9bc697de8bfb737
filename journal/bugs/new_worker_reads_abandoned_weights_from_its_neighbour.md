# A new worker read abandoned weights

**Found by** an independent test of recovery. An old aggregator served them from its copy.

**Cause.** Neighbours compared only versions and member numbers.

**Fix.** They take nothing from a client of another history. [The account](../giving-up.md#clients-of-the-abandoned-history) has the choices and the cost.

**Test.** `tests/bugs/33-recovery/new_worker_reads_abandoned_weights_from_its_neighbour.py`.
