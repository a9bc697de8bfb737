# With `resume=False`, epochs that an error had left could not be entered again

It was on record as a known issue. The manual says that they can.

**Cause:** a way out that going on would turn into an end was taken for that end at once.

**Fix:** they go on, unless the script has had batches with no name, which would come twice. Training on in something else still ends them, as in PyTorch, and a later
use of their name is refused. To demand `stop_job()` there would break the manual's promise that such a script may leave loops anywhere.

**Test:** `tests/python/adapter/test_state_left_epochs.py`.
