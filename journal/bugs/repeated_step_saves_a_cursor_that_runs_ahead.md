# A repeated step saved a cursor that ran ahead

**Found by** an independent test of the core. After a death and then a kill, a restart from the cursor skipped batches.

**Cause.** Only a dropped step's last batch kept a cursor. A repeat that ended on any other batch took the script's, which was read from a loader that had moved on.

**Fix.** `Repeat.choose_cursor` decides. While other batches wait to come again, a step takes the latest cursor that its own batches had at first, or none. The script's stands if the source is a sequence, or if the batch holds those bytes. The PyTorch adapter uses the same loop. C and C++ repeat no batches by themselves.

**Rejected.** To end a repeat in the right place through `step.out_of_time()`: a script that splits one batch by time would cut that batch short.

**Cost.** A kill just after such a step trains its batches again.

**Test.** The script of this name, and `tests/python/test_own_batches.py`.
