"""The operator takes a checkpoint in epoch 3, rolls back to epoch 0, and then thinks better of it
and restores the first checkpoint with `--replace`. The running script finishes "epoch 0" and writes
its scheduler and `state` over those of the restored epoch 3. It goes on at epoch 3 with epoch 1's
learning rate and state, with no error.
"""

import subprocess
import tempfile

from verdict import CONTROL, conclude


class Stop(Exception):
    pass


def main():
    import torch

    import paceline
    import paceline.torch as pt

    control = CONTROL  # The later checkpoint is restored while no script runs.
    with paceline.local_cluster(2, replicas=1) as job, tempfile.TemporaryDirectory() as folder:

        def cli(*words):
            return subprocess.run(["paceline", *words, "--job", job], check=True, timeout=60)

        def script(during):
            model, state, seen = torch.nn.Linear(1, 1), {"epochs validated": 0}, {}
            with paceline.connect(job, name="w") as worker:
                optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=0.1), model, worker)
                schedule = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.1)
                try:
                    for epoch in optimizer.epochs("run", 5, state):
                        for batch in optimizer.steps(
                            paceline.Pass(f"epoch {epoch}", 32, 8), timeout=60
                        ):
                            during(epoch, batch[0] // 8)
                            seen[epoch] = (
                                float(f"{optimizer.param_groups[0]['lr']:.3g}"),
                                state["epochs validated"],
                            )
                            optimizer.zero_grad()
                            model(torch.ones(1)).sum().backward()
                            optimizer.step()
                        state["epochs validated"] += 1
                        schedule.step()
                except Stop:
                    pass
            return seen

        def first(*place):
            if place == (0, 1):
                cli("checkpoint", f"{folder}/early")
            if place == (3, 1):
                cli("checkpoint", f"{folder}/late")
                raise Stop

        script(first)
        cli("restore", f"{folder}/early", "--replace")
        pending = [True]

        def undo(*place):
            if pending and (control or place == (0, 2)):
                pending.pop()
                cli("restore", f"{folder}/late", "--replace")

        if control:
            undo()
        try:
            seen = script(undo)
        except paceline.RolledBack as error:
            print("refused:", error)
            seen = script(undo)
        assert not pending
    expected = {3: (1e-4, 3), 4: (1e-5, 4)}
    seen = {epoch: seen.get(epoch) for epoch in expected}
    print("expected, by epoch (rate, epochs validated):", expected)
    print("seen:                                       ", seen)
    return 0 if seen == expected else 1


if __name__ == "__main__":
    conclude(main)
