# `sys.exit(0)` atop a half-trained epoch was not refused

**Found by** an independent test of the fixes, before their release. The restart ended with status 0, and the rest of the run was untrained.

**Cause.** Within a `with` block the refusal was left to `close()`, which such an exit does not call.

**Fix.** The block's end raises it after the script's own `sys.exit(0)` too.

**Test.** `tests/bugs/44-epoch-state/exit_0_atop_a_half_trained_epoch_is_not_refused.py`.
