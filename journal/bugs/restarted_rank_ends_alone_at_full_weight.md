# A restarted rank ended alone at full weight

Found by an independent test of the weighing. A slow rank of four was killed after the others had left. Its last examples then weighed four times as much.

**Cause:** its count of steps and its history of the fleet died with its process.

**Fix:** the ledger keeps both. See [the account](../one-weight-for-each-example.md), also for the costs.

**Tests:** `tests/bugs/40-weighing-and-expiry/restarted_rank_ends_alone_at_full_weight.py`, `SlowRank.KeepsItsWeightThroughARestart` and `RandomFleets`.
