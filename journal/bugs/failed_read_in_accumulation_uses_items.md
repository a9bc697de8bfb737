# A batch whose read failed in an accumulation was recorded as trained

What was left of a limit that [the independent check](../independent-check.md) noted: a step that the loop goes past uses up its items.

**Cause:** a step whose last read has failed goes back. But an accumulating loop took another batch first, whose read cleared the mark.

**Fix:** it looks at the mark after each batch, discards the gradient and hands the step's batches out again.

**Left:** a script that goes past a batch with no failure of Paceline's has skipped it, as in PyTorch. Handing it out again would never end, and
refusing it was [a bug](ordinary_loops_are_refused.md).

**Test:** `test_a_batch_whose_read_failed_in_an_accumulation_comes_again` in `tests/python/test_disturbed_loops.py`.
