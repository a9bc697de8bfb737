# A late rank outweighed those that had left

Found by an independent test of the weighing. The eighth of eight ranks joined two seconds late. Its examples weighed 1/2 or 1, and the others' 1/7.

**Cause:** each worker kept its own history of the fleet, which began when it joined.

**Fix:** the ledger keeps it. See [the account](../one-weight-for-each-example.md), also for the costs.

**Tests:** `tests/bugs/40-weighing-and-expiry/late_rank_outweighs_those_that_left.py`, `Fleets.ALateRankWeighsAsThoseThatHaveLeft` and `test_only_a_late_rank_is_weighed_with_a_fleet_that_has_closed`.
