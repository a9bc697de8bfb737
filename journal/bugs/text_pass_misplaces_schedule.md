# A schedule over text files followed bytes

Found by an independent test of the PyTorch adapter. With two workers and files of different line lengths, it ended the pass at
half its length.

**Cause:** the items of a pass over text are bytes. Its progress in batches was those over one file's bytes for each batch.

**Fix:** each step says how many examples it took, and the ledger adds them up in the pass's record, so the count is saved and
rolled back with the items. Only what is left is still an estimate, and no schedule uses it: a loop's end takes the final count.
A pass that 0.4.0 began goes on from its estimate, so its schedule does not jump.

**Tests:** `tests/bugs/17-schedules/text_pass_misplaces_schedule.py`, and `tests/python/test_torch_text_schedules.py`.

**In 0.8.0** the code above is gone. The script is back since 0.9.0. Right. [adapter-bugs-loop.md](../adapter-bugs-loop.md) names its test.
