"""A script in epochs() has kept its own checkpoint: it steps its scheduler after each loop, saves
it and the optimizer, and loads both at its top. It dies between that save and the end of epoch 0.
The restart would step the scheduler twice for that epoch, so it must be refused. Without the load
it goes on rightly. The control never loads.

Promise: a known name with other rates or scheduler settings is refused
Kind: wrong answer, in silence
"""

import torch
from rated import is_refused, launch, train

import verdict


def script(job, path, loads=False, dies_in=None):
    rates = []
    with launch(job) as (weight, optimizer):
        decay = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
        if loads:
            optimizer.load_state_dict(torch.load(path)[0])
            decay.load_state_dict(torch.load(path)[1])
        for epoch in optimizer.epochs("run", 3):
            rates += train(weight, optimizer, f"run {epoch}")
            decay.step()
            torch.save([optimizer.state_dict(), decay.state_dict()], path)
            if epoch == dies_in:
                raise MemoryError
    return rates


def main(job, scratch, control):
    rates = script(job, path := scratch / "last.pt", dies_in=0)
    if not (control or is_refused(job, "as it began", script, path, loads=True)):
        return True
    print(rates := rates + script(job, path))
    return rates != [1, 0.5, 0.25]


verdict.conclude(verdict.on_patient_cluster, main)
