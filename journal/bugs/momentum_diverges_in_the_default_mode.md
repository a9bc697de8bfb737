# SGD with momentum diverged under a bound

Found by an independent test of the weighing. With one step in twenty slow, a momentum of 0.9 diverged at half of the highest rate that lockstep takes.

**Cause:** momentum damps a swing by only 1 - β in each clock, and an old gradient feeds it. Only Adam had [the lead](../fresh-towers.md) against that.

**Fix:** SGD and RMSprop get it too, for dense tables and rows. A gradient's first move and its whole way stay as they were, and the rest is spread over more clocks.
Nothing changes at age 0, or in rounds that are stored under earlier rules.

We compared it with dividing β by 1 + lead, on a quadratic loss with 12 workers in NumPy. The table has the highest of nine rates up to which the loss stayed below about a third of its start. Lockstep takes 3.8.

| late steps | β | as before | a smaller β | **the lead** |
|---|---|---|---|---|
| 5%, by one clock | 0.9 | 1.5 | 2.4 | 2.4 |
| 5%, by two | 0.9 | 1.5 | 3.5 | 3.5 |
| 20%, by one | 0.9 | 0.3 | 1.5 | 2.4 |
| 20%, by three | 0.9 | 0.3 | 3.5 | 3.5 |

**Cost:** with old gradients, a steady gradient takes longer to bring the weights up to speed. A rate within a third of lockstep's limit can still diverge under a bound.
RMSprop shares the formula, but its convergence was not measured.

**Tests:** `tests/bugs/40-weighing-and-expiry/momentum_diverges_in_the_default_mode.py`, `UpdateRules.MomentumSettlesThoughSomeGradientsAreLate` and `UpdateRules.ALeadChangesNeitherAGradientsFirstMoveNorItsWholeWay`.
