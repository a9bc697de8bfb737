# `table set` ignored its rate after `paceline lr`

**Found by** an independent test of the tables' options. `optimizer=Adam lr=0.001` succeeded and was listed, but the table trained on at 0.1.

**Cause.** The ledger took a rate only if it differed from the declared one.

**Fix.** The change says that it names a rate. `table list` shows the rate in force.

**Test.** `test_an_optimizer_that_is_named_brings_its_rate_whatever_was_set` in `tests/python/test_new_optimizers.py`.
