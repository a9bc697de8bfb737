# A group's cleared gradient was still trained

Found by an independent test of the PyTorch adapter. With `accumulate=4`, clearing `.grad` reached only one batch of four.

**Cause:** each batch's gradient left `.grad` as the batch ended, so a script that cleared it found nothing to clear, and left no trace.

**Fix:** until the script's `step()`, a mark stands in `.grad` for the batches that wait. If a mark is cleared, they are dropped, as in PyTorch. A dense mark [hears the calls that clear it](adding_a_zero_gradient_drops_the_groups_batches.md).
A change to only some gradients that comes with `step()` is refused, as it was for the last batch's dense ones.

**What was considered:** leaving the group's gradient in `.grad`. A mask at `step()` would then work, but a short last group, or one that a dropped step has shifted, is pushed without it.

With `dataloader_iter`, Lightning calls `zero_grad()` a batch late, which now dropped a batch. It is given the right index.

**Cost:** a batch without `step()` fills each dense gradient once and reads it once. `zero_grad()` on every batch of a group now leaves only the last, as in PyTorch.

**Test:** `tests/bugs/43-gradients/cleared_gradient_of_a_group_is_still_trained.py` and `tests/python/adapter/test_loop_gradients.py`.
