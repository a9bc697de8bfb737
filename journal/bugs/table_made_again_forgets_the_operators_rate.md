# A table that is made again forgets the operator's rate

**A stated limit since 0.10.0:** see [pending-changes](../pending-changes.md).

**Found by** its authors, who had noted it as a limit. It trained at 1, and the script's other table at the operator's 0.25.

**Cause.** That rate is a part of each table's record, and goes with it.

**Open.** No fix has been tried. The ledger would have to keep the latest rate that was set for all tables, and give it to a table that is declared later, which changes its stored state and its rules.
A client cannot copy it from the other tables: nothing says whether their rate was set for all, or for each by name.

**Test.** `tests/bugs/41-rates/table_made_again_forgets_the_operators_rate.py`.
