"""TorchRec's DLRM on synthetic data. dlrm_paceline.py is dlrm.py, ported to Paceline.

PACELINE_JOB=run/job1 torchrun --standalone --nproc-per-node 2 dlrm_paceline.py
"""

import torch
from clicks import BATCH, TRAIN, held_out_loss, loss_on, make_model
from torch.distributed.optim import _apply_optimizer_in_backward
from torchrec.optim import KeyedOptimizerWrapper, RowWiseAdagrad
from torchrec.optim.optimizers import in_backward_optimizer_filter

import paceline
import paceline.torch as pt


def main() -> None:
    model, bags = make_model()
    _apply_optimizer_in_backward(RowWiseAdagrad, bags.parameters(), {"lr": 0.1, "eps": 1e-8})
    model = pt.convert(model)
    dense = KeyedOptimizerWrapper(
        dict(in_backward_optimizer_filter(model.named_parameters())),
        lambda parameters: torch.optim.Adam(parameters, lr=0.01),
    )
    optimizer = pt.Optimizer([dense, *pt.optimizers_in_backward(model)], model, paceline.connect())
    for batch in optimizer.steps(paceline.Pass("clicks", TRAIN, BATCH, fingerprint="v1")):
        optimizer.zero_grad()
        optimizer.backward(loss_on(model, batch), len(batch))
        optimizer.step()
    print(f"held-out loss {held_out_loss(model):.4f}")


if __name__ == "__main__":
    main()
