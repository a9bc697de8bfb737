# A restarted script made the edit before its loop again

**Found by** an independent test of the PyTorch adapter.

**Cause.** When the block ends, nothing tells a restart from the next day's run of the same script.

**Fix.** The name of the first pass or `epochs()` does. The job notes it beside the edit. A later launch keeps the same edit in its model until its own loop begins, and
discards it if the name is the same. After a script that ended well, other ranks may count on the edit at once, so there it is written, and taken back if the name is the same.
A pass over files keeps its name from day to day, so its end clears the note.

**Left.** See [unnamed_restart_repeats_its_edit](unnamed_restart_repeats_its_edit.md).

**Test.** The script of this name, and `tests/python/test_torch_relaunches.py`.
