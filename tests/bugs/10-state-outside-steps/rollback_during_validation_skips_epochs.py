"""A job is rolled back to epoch 0 while its script validates at the end of epoch 2 of
`optimizer.epochs()`. No `RolledBack` is raised: the script writes "3 epochs finished" into the
rolled-back job and goes on, so the undone epochs are never trained again, not even by a restarted
script.
"""

import os
import subprocess
import sys
import tempfile
import time

from verdict import CONTROL, conclude

ITEMS, EPOCHS = 64, 4


def script(job, folder, where):
    import torch

    import paceline
    import paceline.torch as pt

    def operator_acts(
        name,
    ):  # Once only. It stands for work that takes a while, during which the operator acts.
        if os.path.exists(f"{folder}/{name}.done"):
            return
        open(f"{folder}/{name}.now", "w").close()
        while not os.path.exists(f"{folder}/{name}.done"):
            time.sleep(0.02)

    model = torch.nn.ParameterDict({"times": torch.nn.Parameter(torch.zeros(EPOCHS, ITEMS))})
    with paceline.connect(job, name="w") as worker:
        optimizer = pt.Optimizer(
            torch.optim.SGD(model.parameters(), lr=1.0), model, worker, reduction="sum"
        )
        try:
            for epoch in optimizer.epochs("run", EPOCHS):
                for n, batch in enumerate(
                    optimizer.steps(paceline.Pass(f"epoch {epoch}", ITEMS, 8))
                ):
                    if (epoch, n) == (0, 4):
                        operator_acts("checkpoint")
                    if (epoch, n) == (2, 4) and where == "step":
                        operator_acts("rollback")
                    optimizer.zero_grad()
                    (
                        -model["times"][epoch, batch].sum()
                    ).backward()  # Each weight counts how often its item was trained.
                    optimizer.step()
                with optimizer.paused():
                    if epoch == 2 and where == "validation":
                        operator_acts("rollback")
        except paceline.RolledBack as error:
            print("  RolledBack:", error)
            return 7
    return 0


def main():
    import numpy as np

    import paceline

    where = "step" if CONTROL else "validation"
    with paceline.local_cluster(2, replicas=1) as job, tempfile.TemporaryDirectory() as folder:

        def start():
            return subprocess.Popen([sys.executable, __file__, "--script", job, folder, where])

        first = start()
        try:
            for name, command in (
                ("checkpoint", ["checkpoint", f"{folder}/saved"]),
                ("rollback", ["restore", f"{folder}/saved", "--replace"]),
            ):
                end = time.monotonic() + 90
                while not os.path.exists(f"{folder}/{name}.now"):
                    assert first.poll() is None, "the script ended"
                    assert time.monotonic() < end, "the script did not get there"
                    time.sleep(0.02)
                subprocess.run(["paceline", *command, "--job", job], check=True, timeout=60)
                open(f"{folder}/{name}.done", "w").close()
            code = first.wait(60)
        finally:
            first.kill()
        assert code in (0, 7), code
        print(
            "the script",
            "raised RolledBack" if code else "ended normally, with no RolledBack",
            "and is started again",
        )
        assert start().wait(90) == 0
        times = paceline.observe(job).read({"times": None})["times"].reshape(EPOCHS, ITEMS)
    print(
        "expected: RolledBack, and after the restart these items trained in each epoch:",
        [ITEMS] * EPOCHS,
    )
    print("seen:    ", [int(n) for n in times.sum(axis=1)])
    return 0 if np.all(times == 1) else 1


if __name__ == "__main__":
    if "--script" in sys.argv:
        sys.exit(script(*sys.argv[2:]))
    conclude(main)
