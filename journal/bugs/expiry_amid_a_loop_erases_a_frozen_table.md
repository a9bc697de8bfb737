# An expiry amid a loop erased a frozen table

Found by an independent test of the operator's tools. After `table set` gave it an expiry, a frozen table's pretrained rows became zeros, and the model trained on. A padding row was lost likewise.

**Cause:** the adapter asked for the tables' options only as a loop began.

**Fix:** it asks again before the first push after its worker has heard of a changed table. That push is refused, and the rows are whole.

**Left:** steps that were pushed before then still count, so an expiry of fewer clocks than are on their way can take the rows. The job does not know which tables are frozen.

**Tests:** `tests/bugs/40-weighing-and-expiry/expiry_amid_a_loop_erases_a_frozen_table.py` and `test_the_padding_row_outlives_an_expiry_that_comes_amid_a_loop`.
