# A second stage's new `GradScaler` took the first's scale

An independent test of the clients found it. No release had it.

**Cause:** any later optimizer of a run that had trained was taken for a restart.

**Fix:** as for [restart_amid_first_overflows_forgets_the_loss_scale](restart_amid_first_overflows_forgets_the_loss_scale.md).

**Test:** `tests/python/adapter/test_loss_scales.py`.
