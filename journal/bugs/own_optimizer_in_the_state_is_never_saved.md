# An optimizer of the script's own was never saved in `state`

Found by an independent test of the adapter. The Adam of a layer outside the model had no state after a relaunch.

**Cause:** every `torch.optim.Optimizer` was left out as one that the job keeps anyway.

**Fix:** only wrappers and the optimizers in them are. An epoch that 0.10.0 has saved lacks the entry, and the object then stays
as it is.

**Test:** `test_an_optimizer_of_the_scripts_own_is_saved_in_the_state` in `tests/python/adapter/test_state_left_epochs.py`.
