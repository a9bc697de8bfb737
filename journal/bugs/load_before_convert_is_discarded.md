Closed: see [the start is final](../the-start-is-final.md).

# A load before `convert` is discarded

**Open.** Found by its authors, as what [a fix](k2_warm_start_through_data_is_discarded.md) had left. With no `start=`, weights that are loaded or copied in before `convert` give way to a trial run's. So do those of a dense model that is never converted.

**Cause.** Loads are heard by hooks, which only `convert` sets.

**What failed.** The adapter heard `load_state_dict()` on every module, and signed a trainer's own `state_dict()` to let a resume through. That is undone:

- It reached modules that never meet a job, which [crashed](load_into_an_unrelated_module_crashes.md) or [could not be scripted](trained_weights_cannot_be_scripted.md).
- It refused sound restarts, which load [their own checkpoint](restart_with_its_own_checkpoint_is_refused.md) or [a draw](numpy_draw_that_is_loaded_is_refused.md). Bare tensors do not say where they come from, so this part has no repair.

**Test.** The script of this name and `copy_before_convert_is_discarded.py`, which are expected to fail.
