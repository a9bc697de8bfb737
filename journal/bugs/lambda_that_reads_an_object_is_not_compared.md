# A changed `LambdaLR` was not noticed if it read `args.steps`, a list or `len(loader)`

It was on record as a known issue.

**Cause:** a function was called for its checksum only if all that it named was a number or `math`.

**Fix:** any function is called, under a guard that stops it before it changes anything. See [what-a-script-does-not-say](../what-a-script-does-not-say.md).

**Test:** `tests/python/adapter/test_loop_schedule_ends.py`.
