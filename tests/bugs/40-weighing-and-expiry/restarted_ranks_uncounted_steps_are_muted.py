"""Two ranks train over a list, and then over a DataLoader, with batches of 256 in both. A rank that
lagged a loop behind would weigh 1/257 of a clock, since only the DataLoader counts its examples.

So the list's first step is refused, before the job takes anything. With --control every step gives
its `examples`.
"""

import torch

import paceline
import paceline.torch as pt

import forks
import verdict

BATCH, STEPS = 256, 4


def script(job, rank):
    model = torch.nn.ParameterList([torch.zeros(2)])
    with paceline.connect(job, f"rank{rank}") as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model, lr=1), model, worker, rank=rank, workers=2)
        loader = torch.utils.data.DataLoader(range(BATCH * STEPS), BATCH)
        try:
            for batches in list(loader), loader:
                for _ in optimizer.steps(batches):
                    loss = -model[0][rank]
                    optimizer.backward(loss, BATCH) if verdict.CONTROL else loss.backward()
                    optimizer.step()
        except paceline.InvalidArgument as error:
            verdict.need("how many examples" in str(error), error)


def main(job, scratch, control):
    paceline.set_mode("lockstep", job)
    forks.finish(*[forks.start(script, job, rank) for rank in range(2)])
    weights = paceline.observe(job).read({"0": None})["0"].tolist()
    print("each rank's batches have weighed", weights)
    return weights != [STEPS if control else 0] * 2


verdict.conclude(verdict.on_patient_cluster, main)
