# A kill left out the clamp after a step

**Found by** an independent test of the PyTorch adapter.

**How it showed.** The restart computed its next batch on unclamped weights.

**Cause.** The step and the edit are two writes, and a restart goes on with the next batch.

**Fix.** A repeatable edit between `step()` and the next batch is refused, with the order that the manual had advised.

**What did not work.** We considered giving a restart one batch whose step is dropped, so that its script comes to the edit. But the job cannot know that an edit was due after the first step, or after every k-th.

**Cost.** Scripts that clamp after `step()` must move the block.

**Test.** The script `k25_kill_leaves_out_the_clamp_after_a_step.py`, and `test_state_edit_places.py`.
