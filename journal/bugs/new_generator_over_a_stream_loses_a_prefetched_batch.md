# A new generator around a stream lacked the batch that the last had drawn early

It was on record as a known issue.

**Cause:** unsaved batches were kept by the iterator that `steps()` was given, and not by what that draws on.

**Fix:** a loop whose iterator refers to the same iterator or queue raises `StepDropped`, once. See [what-a-script-does-not-say](../what-a-script-does-not-say.md).

**Test:** `tests/python/test_own_batches.py`, and the script of this name in `tests/bugs/35-own-batches`.
