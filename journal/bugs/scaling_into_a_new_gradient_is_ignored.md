Closed in 0.10.0: see [one step() for each batch](../one-step-for-each-batch.md).

# Scaling into a new gradient is ignored

**Open.** Found while fixing [a scaling in place](scaling_of_a_rewrapped_gradient_is_ignored.md). With `own_gradients=True`, `p.grad = p.grad * 0.5` before `step()` misses the group's earlier batches if the last has not used `p`. Nothing is refused.

**Cause.** That `.grad` is a mark of zeros, so its half equals its copy, and [copies must be accepted](copy_of_a_gradient_is_refused.md). A script that scales every parameter is refused for one that the batch has used.

Nor is a scaling before `step()` seen if the script changes that gradient on every batch too, as with a mask. Only whether it was changed is known, and not how.

**Test.** `tests/bugs/43-gradients/scaling_into_a_new_gradient_is_ignored.py`.
