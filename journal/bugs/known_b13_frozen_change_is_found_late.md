# A change to a frozen layer was found up to 256 steps late

**Found by** the developers. The steps in between were computed on weights that the job never had.

**Cause.** Comparing a frozen backbone in each step costs too much.

**Fix.** Each step sums the version counters of the parameters that it does not train, and compares them if the sum has moved.

**Left.** A write through `.data` moves no counter, and is still found by the periodic comparison. That another worker's buffers count once rank 0 is silent for 10 s is meant: otherwise they would stand still.

**Test.** `test_no_step_is_saved_on_a_frozen_layer_that_was_changed_by_hand` in `tests/python/test_torch_edits.py`.
