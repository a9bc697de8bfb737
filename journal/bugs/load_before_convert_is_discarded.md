# A load before `convert` was discarded

**Found by** its authors, as what [a fix](k2_warm_start_through_data_is_discarded.md) had left. With no `start=`, the loaded weights gave way to a trial run's. So did those of a dense model that was never converted.

**Cause.** Loads were heard by hooks, which only `convert` sets.

**Fix.** The adapter hears `load_state_dict()` on every module. A parameter that still holds what was loaded is refused if the job began from other values.
These are let through: a checkpoint that a trainer of the same job has saved, a copy within the model, an unseeded script's load of its own draw, and any load into a job that 0.8.0 began, which has no checksums to compare with.

**Cost.** A load into an unconverted module copies and reads its parameters twice, in any process that has imported the adapter.
A script's own checkpoint is known by its `state_dict()`'s metadata, so one that is rebuilt as a plain `dict` needs `start=`, as it does after `convert`.

**Left.** A copy by hand or `from_pretrained` before `convert` looks like a draw: `copy_before_convert_is_discarded.py`.

**Test.** The script of this name, and `tests/python/adapter/test_state_written.py`.
