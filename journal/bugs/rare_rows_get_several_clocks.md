# In a long round, a row that one step pushed got several clocks of decay

Found by an independent test. Rows that should have ended at 0.9 ended as low as 0.65.

**Cause:** every table and row in a round got the round's share, which can be several clocks.

**Fix:** from ledger rules 4, a table gets at most the clocks that pushed to it, and a row one clock. Earlier rounds replay as they ran.

**Cost:** a sum does not say how many steps pushed to a row. So one that several clocks of a round pushed gets their whole gradient, but one clock of decay and of Adam's step. That happens only while steps are quicker than commits.

**Tests:** `tests/bugs/13-weighing/rare_rows_get_several_clocks.py` and `Weighing.ALongRoundCountsTheClocksThatPushedToEachTable`.

**Loss:** held-out log loss with all the changes to weighing, for seeds 0, 1 and 2, one run each on a busy 32-core VM. The difference is within that between seeds.

| | release 0.3.0 | after |
|---|---|---|
| `paceline train --synthetic 1000000 --workers 8 --step-time 0.02 --slow-share 0.25 --spell 2` | 0.5003, 0.5005, 0.5002 | 0.5003, 0.5007, 0.5001 |
| Logistic regression with `SparseAdam(lr=0.02)`: four workers flat out, each with 600 steps of 32 examples of 8 Zipf(1.2) ids | 0.6209, 0.6206, 0.6205 | 0.6211, 0.6201, 0.6208 |

The first uses Adagrad, which no share scales, so the second is the one that meets the cap. The race was not run again.
