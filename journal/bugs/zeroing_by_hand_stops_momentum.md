Closed in 0.10.0: see [one step() for each batch](../one-step-for-each-batch.md).

# Zeroing by hand stops momentum

**Open.** Found while fixing [the model's call](model_zero_grad_stops_momentum.md). `if p.grad is not None: p.grad.zero_()` does nothing after `step()`, so momentum passes over a layer that a batch leaves out.

A [mark](cleared_gradient_of_a_group_is_still_trained.md) after each step would show it. That was not done: `.grad` would no longer be `None` there, so a script that logs norms after `step()` would get zeros in silence, and every step would fill each gradient once more.
Adding `0 * p.sum()` to the loss gives PyTorch's result.

**Test:** `tests/bugs/51-stated-limits/zeroing_by_hand_stops_momentum.py`.

**Also weighed:** a mark only from a batch's top on, which misses the same line after `step()`, and a stand-in for reads of `.grad` while the model is outdated, which misses it after the forward pass.
