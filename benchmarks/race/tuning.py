"""What the peers borrow from Paceline's servers, so that neither side has a trick to itself."""

import torch
from race import Race
from torch import Tensor

_NORMS_REMEMBERED = 20


class RunningClip:
    """Gives the scale that keeps a gradient within twice its running norm."""

    def __init__(self, race: Race) -> None:
        self.on, self.running = race.clip != "0", torch.zeros(())

    def scale(self, norm: Tensor) -> Tensor:
        if not self.on or self.running == 0:
            self.running.copy_(norm)
            return torch.ones(())
        clipped = norm.minimum(2 * self.running)
        self.running.lerp_(clipped, 1 / _NORMS_REMEMBERED)
        return clipped / norm.clamp_min(1e-30)


@torch.no_grad()
def step_with_raw_share(optimizer: torch.optim.Optimizer, race: Race) -> None:
    """Moves Adam's step towards the newest gradient, which `torch.optim` has no option for."""
    optimizer.step()
    if race.optimizer != "adam" or not race.raw:
        return
    (group,) = optimizer.param_groups
    for weights in group["params"]:
        state = optimizer.state[weights]
        first, second = (1 - beta ** state["step"].item() for beta in group["betas"])
        spread = (state["exp_avg_sq"] / second).sqrt_().add_(group["eps"])
        away = weights.grad - state["exp_avg"] / first
        weights.addcdiv_(away, spread, value=-group["lr"] * race.raw)
