# After an upgrade in mid-epoch, a list's schedule stayed ahead

It was left over from [restart_overruns_schedule_with_loader](restart_overruns_schedule_with_loader.md).

**Cause:** a schedule goes back to the epoch's start only if the loader is as long as the record says. Release 0.3.0 recorded no length, which read as another one.

**Fix:** a record with no length counts as one of the same loader. A script that shortens its loader for a restart should finish its epoch before the upgrade.

**Tests:** `test_a_list_that_release_0_3_left_takes_the_schedule_back_to_the_epochs_start` in `tests/python/test_torch_schedules.py`.
