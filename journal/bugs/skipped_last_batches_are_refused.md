# A loop that logged its losses and skipped its last batches was refused

Found by an independent test of the fix for [summed_losses_are_saved_early](summed_losses_are_saved_early.md), which caused it.

**Cause:** a running total without `detach()` kept the skipped batches' graphs, as a sum for a later `backward()` does.

**Fix:** kept graphs are refused at a pass's end only if the loop has made no step. One that sums never gets so far.

**Test:** `tests/bugs/11-accumulation/skipped_last_batches_are_refused.py`.

**In 0.8.0** the code above is gone. The script is back since 0.9.0. Right with `skip()`. [adapter-bugs-loop.md](../adapter-bugs-loop.md) names its test.
