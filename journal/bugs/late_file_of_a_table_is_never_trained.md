# A Delta file with no row count was never trained if it was once missing

**Found by** an independent test of the data sources.

**Cause.** The cursor passed it as a fault with no items, and only parts were tried again.

**Fix.** The cursor keeps the file, which becomes a part once its footer can be read. The ledger then ends its warning,
under rules 9. With over 64 such files, later ones wait. See [the design](../failed-reads.md).

**Test.** `late_file_of_a_table_is_never_trained.py` in tests/bugs.
