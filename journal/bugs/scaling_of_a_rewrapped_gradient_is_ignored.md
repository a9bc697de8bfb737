# Scaling of a rewrapped gradient was ignored

**Found by** an independent test of the fixes. With `own_gradients=True`, a script ran `p.grad = Variable(p.grad.data)` on every batch, and `p.grad.mul_(0.5)` only before `step()`. The group's earlier batches were not scaled, and nothing was refused.

**Cause.** The last batch had not used `p`, so its `.grad` was a mark. A write to a mark is seen by its version, and the new wrapper has a version of its own.

**Fix.** A write in place to a tensor that has taken a mark's place is refused, if an earlier batch's gradient had no such write. A script that writes to a copy on every batch is not refused.

**Wrong guesses:** that [the fix for replacements](replaced_gradient_keeps_its_batches.md) caused it, and that the wrapper counted as a change on every batch.

**Limit:** [a scaling that makes a new tensor](scaling_into_a_new_gradient_is_ignored.md).

**Tests.** `tests/bugs/43-gradients/scaling_of_a_rewrapped_gradient_is_ignored.py` and `test_a_copy_may_be_written_to_on_every_batch`.
