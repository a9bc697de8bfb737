# Lightning's limit on a pass counts anew after a restart

A lead from an independent test of the PyTorch adapter. With `limit_train_batches=4` and a crash after two batches, the epoch trains six. **Open.**

**Cause:** Lightning counts this launch's batches, and the pass goes on where the job is.

**Weighed:** ending the epoch by the pass's progress would break a script that takes one long pass in short epochs, and one whose workers each have the limit. A refusal, as of `max_steps`, would hit every trial run.

**Left to try:** record the pass's progress as each of Lightning's epochs begins, and shorten a restarted epoch by what has come since.

**Test:** `tests/bugs/35-own-batches/lightning_limit_on_a_pass_counts_anew_after_a_restart.py`.
