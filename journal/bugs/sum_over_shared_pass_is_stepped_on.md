# A sum over a shared pass is stepped on (open)

What the fix for [summed_pass_is_stepped_on](summed_pass_is_stepped_on.md) leaves. So is a sum over files, one that is no longer than the script's accumulations,
and a first one that is in `epochs()`, or is not cleared before the next loop.

**Cause:** a worker whose share is shorter than one accumulation makes the very same calls, and its items must be trained.

**Considered:** leaving the step to the script, as a lone worker does. The others' loops end only when those items are saved, so a collective after the loop would hang.
Refusing a worker that has had its whole even share without a step. Slower workers would have stepped by then, and it would stop scripts that step once after each pass, which work.

**Test:** `tests/bugs/11-accumulation/sum_over_shared_pass_is_stepped_on.py`, which is expected to fail.
