"""A PyTorch loop over a range calls `optimizer.step()` twice for each batch, as when two parts of a
model are trained in turn. After `restore --replace` it does not go back to the checkpoint's batch,
and raises nothing, so the undone batches are never trained.
"""

import subprocess
import sys
import tempfile

from verdict import conclude


def main():
    import torch

    import paceline
    import paceline.torch as pt

    twice = "--control" not in sys.argv
    with (
        paceline.local_cluster(2, replicas=1) as job,
        tempfile.TemporaryDirectory() as folder,
        paceline.connect(job, name="w") as worker,
    ):
        model = torch.nn.ParameterDict(
            {name: torch.nn.Parameter(torch.zeros(10)) for name in "ab"}
        )  # Each weight counts one batch.
        optimizer = pt.Optimizer(
            torch.optim.SGD(model.parameters(), lr=1.0), model, worker, reduction="sum"
        )
        operator = {
            2: ["checkpoint", f"{folder}/saved"],
            7: ["restore", f"{folder}/saved", "--replace"],
        }
        try:
            for batch in optimizer.steps(range(10), timeout=60):
                if batch in operator:
                    optimizer.ticket.wait(60)
                    subprocess.run(
                        ["paceline", *operator.pop(batch), "--job", job], check=True, timeout=60
                    )
                for name in "ab" if twice else "a":
                    optimizer.zero_grad()
                    (-model[name][batch]).backward()
                    optimizer.step()
        except paceline.RolledBack as error:
            print("refused:", error)
            return 0
        assert not operator
        seen = {name: [int(n) for n in model[name].tolist()] for name in ("ab" if twice else "a")}
    print("expected: each batch trained once (or an error):", [1] * 10)
    print("seen:    ", seen)
    return 0 if all(times == [1] * 10 for times in seen.values()) else 1


if __name__ == "__main__":
    conclude(main)
