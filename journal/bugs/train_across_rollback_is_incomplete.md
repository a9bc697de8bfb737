# `train` ended well though a rollback had undone part of its run

**Found by** a reading of the trainer. With `--epochs 2`, a rollback in the second epoch left the first untrained, and `predict` ignored a column that the run had added.

**Cause.** Each worker went through the epochs' passes once. The record of the columns was saved once, at the start, and a rollback takes it back with the other tables.

**Fix.** A worker that has seen a rollback goes through the passes again, of which the finished ones end at once. The record is saved before the first step after each rollback.

**Test.** The script of this name.
