# A Slurm run took a rollback's mark for a checkpoint

**Found by** an independent test of the operator's tools. After an interrupted rollback, every later run failed in five cases of eight.

**Cause.** The script took any `checkpoint-*` that ends in a digit. The marks, which are new in this release, end in a random hexadecimal one.

**Fix.** It takes only `checkpoint-` and digits, as a series does. No other script has such a pattern.

**Test.** The script of this name.
