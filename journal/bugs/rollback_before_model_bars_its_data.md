# A rollback to before the model ended `train`, and barred its data

**Found by** an independent test of `train`.

**Cause.** The workers opened their pass again with the undone model's number, and then failed for lack of its tables. The next run drew another number, and took the pass for a dropped model's.

**Fix.** After a rollback each worker declares the tables again, with the number that they had. That is sound, since a rollback which undoes the model undoes all its passes too.

**Test.** The script of this name.
