# A late rank with an unlike name outweighs the rest

**Fixed in 0.10.0:** see [declared-fleets](../declared-fleets.md).

**Found by** its authors, who had noted it as a limit. Its examples weighed 1, and the others' a third.

**Cause.** Once all have closed, only its name tells [a late rank](late_rank_outweighs_those_that_left.md) from the first worker of a new run.

**Open.** No fix has been tried. The job would have to be told which run a worker belongs to.

**Test.** `tests/bugs/40-weighing-and-expiry/late_rank_with_an_unlike_name_outweighs_the_rest.py`.
