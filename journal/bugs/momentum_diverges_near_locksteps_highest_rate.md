# Momentum diverges near lockstep's highest rate

**A stated limit since 0.10.0:** see [pending-changes](../pending-changes.md).

**Found by** its authors, who had noted it as a limit. At a rate of 3.6, with one slow step in five, the loss rose from 1 to 61,000. It settled in lockstep, and in one run with one slow step in twenty.

**Cause.** Probably that [the lead](momentum_diverges_in_the_default_mode.md) leaves an old gradient's first move as it was.

**Open.** No fix has been tried.

**Test.** `tests/bugs/40-weighing-and-expiry/momentum_diverges_near_locksteps_highest_rate.py`.
