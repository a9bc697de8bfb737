# Another launch's or another epoch's edit was taken for this one

**Found by** an independent test of the PyTorch adapter.

**How it showed.** A relaunched rank raised at its first edit, a lone one skipped it, a named one made it twice, and a rank that came late to a loop halved a weight once more.

**Cause.** The same line of the script on the same weights counted as a repeat, whenever it had been run, unless by a worker of the same name.

**Fix.** An edit is compared only with those of the same point of a run (`_repeats.py`): the same epoch, the same loop or clock, or the same stretch between loops. A worker
knows its own edits by their ids, not by its name. In an epoch a restarted rank also finds an edit that had changed nothing.
Edits in every step no longer push the epoch's out of the list.

**Test.** The script of this name, and `tests/python/test_torch_relaunches.py`.

**Since 0.8.0.** Right with a name for each epoch's. The script is back since 0.9.0, and [a table](../adapter-bugs-state.md) names its test.
