"""A log loss for large batches. It needs only torch. See journal/centered-loss.md."""

import torch
from torch import Tensor
from torch.nn.functional import binary_cross_entropy_with_logits

_KEPT = 0.05  # Of the pull on all logits alike. From 0.01 to 0.1 did about as well.
_FEWEST_EXAMPLES = 64  # The mean of fewer holds too much of each example's own error.


def centered_log_loss(logits: Tensor, labels: Tensor) -> Tensor:
    """binary_cross_entropy_with_logits, with a gradient that needs fewer steps of a large fleet.

    The value is the same. But a loss is far steeper along a shift of all logits than along anything
    else, so training swings there. The gradient keeps only a twentieth of that part.

    The first dimension is the batch, and each further position is a task of its own. A batch must
    be a fair sample, with all of its positives and negatives in one call: what its examples have
    in common is learnt slowly. Each logit needs a trained bias. A batch of under 64 examples gets
    the plain gradient.
    """
    loss = binary_cross_entropy_with_logits(logits, labels)
    if logits.dim() == 0 or len(logits) < _FEWEST_EXAMPLES:
        return loss
    logits = logits.to(torch.promote_types(logits.dtype, torch.float32))
    fixed = logits.detach()
    chances = fixed.sigmoid()
    # A shift changes each example's error by its slope, so the errors' sum is dealt out by those.
    slopes = (chances * (-fixed).sigmoid()).clamp_min(1e-30)
    common = slopes / slopes.sum(0) * (chances - labels.detach()).sum(0)
    return loss - (1 - _KEPT) * (common * (logits - fixed)).mean().to(loss.dtype)
