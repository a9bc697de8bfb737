# `epochs()` put the old rate back

Found by an independent test of the PyTorch adapter. A relaunch with `lr=0.01` in place of 1 trained at 1, and a new `clip_norm` was set to `None`.

**Cause:** the job's `lr`, named rate, schedulers and `clip_norm` were loaded over the script's, even by epochs that it only passed over.

**Fix:** a saved rate carries the rate that its launch had named. If this launch names another, the rates, a scheduler's bases and its trails are loaded in proportion.
A scheduler's setting that the script has changed in the same proportion, such as `eta_min=lr / 10`, stays the script's. The job also saves the `clip_norm` that the script began with, and another one replaces the job's.

Saving only what an epoch has changed was weighed and dropped: a restart that judges later weights between two `epochs()` needs the job's rates.

**Limits:** a state of 0.8.0 does not say with what `clip_norm` its script began, so its value is taken. A scheduler's other settings are the job's, as after `load_state_dict()`.

**Tests:** `tests/bugs/41-rates/epochs_put_the_old_rate_back.py` and `tests/python/adapter/test_loop_relaunch.py`.
