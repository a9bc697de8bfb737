"""Scripts that an operator's rate meets. Every release since 0.7.0 runs them as they are."""

import contextlib

import torch
from torch.optim import lr_scheduler

import paceline
import paceline.torch as pt

EPOCHS, STEPS = 4, 2


class Crash(Exception):
    pass


def launch(job, lr, decay=None, name="run", crashes_in=None, own_file=None):
    """Gives how far each step has moved a weight whose gradient is 1.

    A `decay` halves the rate with each epoch. With "own file" the script keeps it by itself.
    """
    model, moves = torch.nn.Linear(1, 1, bias=False), []
    sgd = torch.optim.SGD(model.parameters(), lr=lr)
    scheduler = lr_scheduler.LambdaLR(sgd, lambda it: 0.5**it) if decay == "scheduler" else None
    with contextlib.suppress(Crash), paceline.connect(job, "w") as worker:
        optimizer = pt.Optimizer(sgd, model, worker)
        if decay == "own file":
            saved = torch.load(own_file) if own_file.exists() else (0, optimizer.state_dict())
            optimizer.load_state_dict(saved[1])
            epochs = range(saved[0], EPOCHS)
        else:
            epochs = optimizer.epochs(name, EPOCHS, {} if scheduler else {"optimizer": optimizer})
        for epoch in epochs:
            if epoch == crashes_in:
                raise Crash
            for _ in optimizer.steps(paceline.Pass(f"{name} {epoch}", STEPS, 1, fingerprint="1")):
                loss = model(torch.ones(1)).sum()
                optimizer.zero_grad()
                loss.backward()
                optimizer.step()
                optimizer.ticket.wait()
                moves.append(
                    loss.item() - paceline.observe(job).read({"weight": None})["weight"].item()
                )
            if scheduler:
                scheduler.step()
            elif decay:
                optimizer.param_groups[0]["lr"] /= 2
            if decay == "own file":
                torch.save((epoch + 1, optimizer.state_dict()), own_file)
    return moves


# The rate of an earlier day's script, of the launch before `paceline lr 0.1`, and of those after
# it. Then the decay, and the rate of the third epoch, at whose top the job is stored.
STORIES = {
    "constant": (None, 1.0, 1.0, None, 0.1),
    "names_the_new_rate": (None, 1.0, 0.1, "by hand", 0.025),
    "by_hand": (None, 1.0, 1.0, "by hand", 0.025),
    "scheduler": (None, 1.0, 1.0, "scheduler", 0.025),
    "own_file": (1.0, None, 1.0, "own file", 0.025),
    "changed_while_down": (None, 1.0, None, "by hand", 0.025),
    "second_day_changed_while_down": (1.0, 0.5, None, "by hand", 0.025),
    "later_rate": (1.0, None, 0.5, None, 0.5),
    "later_rate_by_hand": (1.0, None, 0.5, "by hand", 0.125),
}


def begin(job, story, folder):
    earlier_day, first, later, decay, _ = STORIES[story]
    own_file = folder / f"{story}.pt"
    if earlier_day:
        launch(job, earlier_day, name="earlier day")
    if first:
        launch(job, first, decay, crashes_in=1 if later else 2, own_file=own_file)
    paceline.set_lr(0.1, job)
    return later and launch(job, later, decay, crashes_in=2, own_file=own_file)
