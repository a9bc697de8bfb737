# A script's own checkpoint stepped the first epoch's scheduler twice

Found by an independent test of the PyTorch adapter. The script had saved its scheduler late in epoch 0, and loaded it after a crash.

**Cause:** the job had the rates at the top of every epoch but the first.

**Fix:** rank 0 saves them with its first `state`. Every rank that restarts in epoch 0 takes them if it brings a scheduler at another count, or has loaded the optimizer.
Taking them always would give the old schedule to a script that has run out of memory in epoch 0, and is sized for a smaller batch.

**Cost:** one commit as an `epochs()` with no `state` begins.

**Test:** `tests/bugs/41-rates/own_checkpoint_steps_first_epochs_scheduler_twice.py`.
