Closed by [a schedule that is told](../told-schedules.md).

# A restarted rank undoes the operator's rate for all

**Open.** Found by an independent test of the fixes. After `paceline lr 0.01`, one rank restarts and names the rate that it had reached. From the next epoch all ranks train at 100 times the operator's rate. 0.8.0 is right.

**Cause:** a reached rate counts as one that is new to the job, and so replaces the operator's. Since [another fix](restarted_rank_trains_at_another_rate.md), the running ranks take it from their peer.

**Why that fix stays:** without it the restarted rank is wrong here too, and the ranks differ even with no operator.

**What it needs** is [a stored record](base_rate_after_the_saved_one_undoes_the_decay.md) that a reached rate stands for its base.

**Test:** `restarted_rank_undoes_the_operators_rate_for_all.py`.
