Closed by [a schedule that is told](../told-schedules.md).

# A reached rate undoes the rows' decay

**Open.** Found by an independent test of the fixes. A restart makes its optimizer with the rate that it had reached. A table with its own optimizer then goes back to its first rate. 0.8.0 does so too.

**Cause:** its scale is the group's rate over the named one, which is now the reached rate.

**What it needs** is [a stored record](base_rate_after_the_saved_one_undoes_the_decay.md) that a reached rate stands for its base. That entry says why the present state cannot hold it.

**Test:** `reached_rate_undoes_the_rows_decay.py`.
