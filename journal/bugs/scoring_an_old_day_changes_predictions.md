# A run that only scored changed what `predict` reads

**Found by** an independent test of `train`. After `train day1` was run again, `predict` ignored a column that day two had added.

**Cause.** Every run saved its record of the columns before it knew whether anything was left to train.

**Fix.** The first worker that is given a step saves it. Since that one may die, each worker that has trained sees to it at its end.

**Test.** The script of this name.
