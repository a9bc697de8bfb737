# A sum of losses can lose its first batch before it is refused (open)

What the fix for [summed_losses_are_saved_early](summed_losses_are_saved_early.md) leaves, which lists the cases.

**Cause:** a step must end some time in a pass that only scores, and the loop's variable has the latest graph then.

**Considered:** putting that batch back. Another worker may take it, and a pass that scores would give it twice with no fault.

**Test:** `tests/bugs/11-accumulation/late_sum_loses_its_first_batch.py`, which is expected to fail.
