# A model saved in the handler of SIGXCPU had an empty table

**Found by** an independent test of the PyTorch adapter.

**Cause.** The fix of [save_in_signal_handler_is_empty_or_negated](save_in_signal_handler_is_empty_or_negated.md) covered six signals.

**Fix.** It covers all but SIGCHLD.

**Cost.** Looking for new handlers takes about 60 µs in each step.

**Test.** The script of this name.
