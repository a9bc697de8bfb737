# A constant table's program needs Paceline

**Found by** an independent test of the clients. The saved program did not load without Paceline, though it used no operator of ours.

**Cause and fix.** The table was pickled among the program's parameters. See [exported_program_cannot_be_saved](exported_program_cannot_be_saved.md).

**Test.** `constant_tables_program_needs_paceline.py` in tests/bugs, and `test_serving_exports.py`.
