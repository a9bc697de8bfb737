# `--multi` cost a column the weights that it had under `--category`

**Found by** an independent test of the fix of [later_multi_orphans_weights](later_multi_orphans_weights.md), which caused it.

**Cause.** `--multi` kept the keys of the column's very first run, however many had given it `--category` since.

**Fix.** It keeps those of the last run before the first `--multi`. From then on the choice stands, so that a file that is given again is known as trained.

**Test.** The script of this name.
