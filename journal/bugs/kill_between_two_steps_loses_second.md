# A kill between two steps on one batch loses the second (open)

Found by a review of the fix for [accumulation_drops_items](accumulation_drops_items.md).

**Cause:** the first step saves the batch's items, and nothing records that another is to follow.

**Why it is open:** a restarted script can only begin at a batch, so it makes both steps or neither. Putting the items back at the first step, as for
[step_before_backward_saves_items_early](step_before_backward_saves_items_early.md), would apply that one twice. Saving both at once is impossible, since the second
gradient is computed on the first step's result. A refusal would stop loops that 0.3.0 runs, and that are exact unless a worker dies.

**Test:** `tests/bugs/11-accumulation/kill_between_two_steps_loses_second.py`, which is expected to fail.
