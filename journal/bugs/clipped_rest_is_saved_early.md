# The rest of an accumulation that the script clips is saved before its step (open)

Found while fixing [pass_within_accumulation_is_saved_early](pass_within_accumulation_is_saved_early.md). A lone worker clips by hand, and carries the rest of one pass into the next.
A kill before its next `step()` loses those batches, as a restart from an epoch's checkpoint does in PyTorch. With no kill the result is PyTorch's.
The same goes for a sum that is longer than any that the script has stepped on.

**Cause:** a step holds the items of one pass, so the rest's items are saved when the next loop begins. The worker cannot step on them itself, since it does not know how the script clips.

**Considered:**

| idea | why it fails |
|---|---|
| Step on the rest unclipped | That was [loop_steps_before_script_clips](loop_steps_before_script_clips.md) |
| Refuse the next loop | The script may clear the rest in its first batch. One that carries it over is ordinary too, and `test_torch_pass_ends.py` has it |
| Save the items after the step that has their gradient | A kill in between trains them twice, and `epochs()` never comes back to the pass |

An exact fix needs a step that uses the items of two passes, which the ledger does not have.

**Test:** `tests/bugs/11-accumulation/clipped_rest_is_saved_early.py`, which is expected to fail.
