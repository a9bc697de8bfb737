# While steps were quicker than commits, a row got too little decay

Found by an independent test of the manual's stated limits. A row that a lone worker pushed in every step got one clock of decay, and of Adam's step, for a round of four.

**Cause.** [An earlier fix](rare_rows_get_several_clocks.md) gave every row at most one clock, since a sum did not say how many steps had pushed to it.

**Fix.** Sums already count a key's steps for `min_count`. They now do so for every sparse table whose update depends on time. From ledger rules 9, a row gets the mean number of clocks that so many of the round's steps span.
That is exact for a lone worker, for a row that one step pushed, and for one that all did. Taking the count itself would give three clocks to a row that three workers pushed in one.

**Cost.** Primaries and aggregators number the keys of sparse tables with Adam, RMSprop, momentum or weight decay a second time, and a sum has 12 more bytes for each repeated key. Adagrad without decay pays nothing.

**Tests.** `tests/bugs/51-stated-limits/quick_steps_get_too_little_decay.py` and `tests/model/row_rules_test.cc`.
