# Checkpoints of a long backlog listed no trained file

**Found by** an independent test of the clients and connectors.

**Cause.** Files that awaited their turn pushed the trained ones out of the latest 4,096.

**Fix.** They no longer count, and older files leave their folders behind. See [the design](../what-a-pass-leaves-out.md).

**Test.** `test_a_checkpoint_knows_its_days_among_thousands_of_files` in tests/python/test_bad_days.py.
