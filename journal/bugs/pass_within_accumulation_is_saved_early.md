# A pass that lay within one accumulation was saved without its gradient

Found while reading the code for [sum_over_shared_pass_is_stepped_on](sum_over_shared_pass_is_stepped_on.md). A lone worker stepped on every 8th batch, over passes of 5.
The third pass was saved with its gradient still in the model, so a kill lost it.

**Cause:** a sum that is longer than any that the script has stepped on is left to the script. But the worker's own steps at the ends of passes cut the count short, here to 3.

**Fix:** the count runs on through the worker's own steps, until the script steps or clears.

**Test:** `test_a_pass_within_an_accumulation_is_saved_with_its_gradient` in `tests/python/test_torch_unstepped.py`.
