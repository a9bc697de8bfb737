# A Delta pass was refused for an excluded file outside its filters

**Found by** an independent test of [the fixes to passes over files](../what-a-pass-leaves-out.md), which had caused it.

**Cause.** The file was sought only among those that the filters choose.

**Fix.** It is sought in the whole table.

**Test.** `test_an_excluded_file_outside_a_tables_filters_has_not_left_it` in tests/python/test_bad_days.py.
