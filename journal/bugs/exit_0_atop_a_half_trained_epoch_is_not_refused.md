# `sys.exit(0)` atop a half-trained epoch is not refused

Found by an independent test of the fixes, before their release. It is open.

**Cause.** Within a `with` block the refusal is left to `close()`, which such an exit does not call. No fix has been tried yet.

**Test.** `tests/bugs/44-epoch-state/exit_0_atop_a_half_trained_epoch_is_not_refused.py`.
