# `stop_job()` before a `break` was forgotten if the script then ended

An independent test of the clients found it. The other ranks failed, and a relaunch trained on.

**Cause:** that verdict was committed only when the script went on to train.

**Fix:** it is committed at the `break`, which the instruction that drops the iterator tells from an error. The first fix committed it in `close()`, unless an error
was in flight. An independent test showed that this committed a half-done verdict whose error was caught, missed a worker that was collected, and hung at a collective
after the epochs. An iterator that the script keeps in a variable shows no `break`, and its stop is committed only if the script trains on.

**Test:** `tests/python/adapter/test_state_left_epochs.py`.
