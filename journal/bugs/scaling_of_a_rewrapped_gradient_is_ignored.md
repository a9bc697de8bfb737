# Scaling of a rewrapped gradient is ignored

**Found by** an independent test of the fixes. It is open. With `own_gradients=True`, a script runs `p.grad = Variable(p.grad.data)` on every batch, and `p.grad.mul_(0.5)` only before `step()`. The group's earlier batches are not scaled, and nothing is refused.

**Likely cause.** A change that comes only with `step()` is refused if an earlier batch left its gradient unchanged. The new wrapper counts as a change on every batch.

**Wrong guess:** that [the fix for replacements](replaced_gradient_keeps_its_batches.md) caused it. It shows without that fix too. No fix has been tried.

**Test.** `tests/bugs/43-gradients/scaling_of_a_rewrapped_gradient_is_ignored.py`.
