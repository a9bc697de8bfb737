# An exported forward misses its table in parameters()

**Found by** an independent test of the fixes to exports. `next(tower.parameters())` raised, and a sum over the parameters silently lacked the table.

**Cause.** [An earlier fix](exported_program_cannot_be_saved.md) hid the table from the model's own forward, as well as from PyTorch's collection of the program's parameters.

**Fix.** While the forward is traced, `parameters()` and `named_parameters()` give the table's stand-in, in the table's place. A shared table has one stand-in.

**What failed.** Replacing only `named_parameters` did not reach PyTorch 2.8 with `strict=True`. There the stand-in also lacked methods such as `abs`, which it now has.

**Cost.** None is known.

**Test.** `exported_forward_misses_its_table_in_parameters.py` in tests/bugs, and `test_serving_exports.py`.
