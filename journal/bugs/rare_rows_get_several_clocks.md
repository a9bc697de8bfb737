# In a long round, a row that one step pushed got several clocks of decay

Found by an independent test. Rows that should have ended at 0.9 ended as low as 0.65.

**Cause:** every table and row in a round got the round's share, which can be several clocks.

**Fix:** from ledger rules 4, a table gets at most the clocks that pushed to it, and a row one clock. Earlier rounds replay as they ran.

**Cost:** a sum does not say how many steps pushed to a row. So one that several clocks of a round pushed gets their whole gradient, but one clock of decay and of Adam's step. That happens only while steps are quicker than commits.

**Tests:** `tests/bugs/13-weighing/rare_rows_get_several_clocks.py` and `Weighing.ALongRoundCountsTheClocksThatPushedToEachTable`.
