"""TorchRec's DLRM on synthetic data. dlrm_paceline.py is dlrm.py, ported to Paceline.

torchrun --standalone --nproc-per-node 2 dlrm.py
"""

import torch
from clicks import BATCH, TRAIN, held_out_loss, loss_on, make_model
from torch import distributed
from torch.distributed.optim import _apply_optimizer_in_backward
from torchrec.distributed import DistributedModelParallel
from torchrec.optim import CombinedOptimizer, KeyedOptimizerWrapper, RowWiseAdagrad
from torchrec.optim.optimizers import in_backward_optimizer_filter


def main() -> None:
    model, bags = make_model()
    _apply_optimizer_in_backward(RowWiseAdagrad, bags.parameters(), {"lr": 0.1, "eps": 1e-8})
    distributed.init_process_group("gloo")
    model = DistributedModelParallel(model, device=torch.device("cpu"))
    dense = KeyedOptimizerWrapper(
        dict(in_backward_optimizer_filter(model.named_parameters())),
        lambda parameters: torch.optim.Adam(parameters, lr=0.01),
    )
    optimizer = CombinedOptimizer([dense, model.fused_optimizer])
    rank, ranks = distributed.get_rank(), distributed.get_world_size()
    for batch in torch.arange(TRAIN).split(BATCH)[rank::ranks]:
        optimizer.zero_grad()
        loss_on(model, batch).backward()
        optimizer.step()
    print(f"held-out loss {held_out_loss(model):.4f}")


if __name__ == "__main__":
    main()
