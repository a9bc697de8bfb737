"""A PyTorch worker trains in an ordinary loop while the operator runs `restore --replace`. The step
that the rollback drops writes the model's buffers (or extra state) as they were *before* the
rollback back into the job, outside the step. The weights go back, but the buffers keep all that was
undone.
"""

import os
import subprocess
import sys
import tempfile
import time

from verdict import CONTROL, conclude


def make_model():
    import torch

    class Model(torch.nn.Module):
        """The weight and the buffer both count the steps that were trained."""

        def __init__(self):
            super().__init__()
            self.weight = torch.nn.Parameter(torch.zeros(1))
            self.register_buffer("batches", torch.zeros((), dtype=torch.int64))

        def forward(self):
            if self.training:
                self.batches += 1
            return -self.weight.sum()

    return Model()


def script(job, folder):
    import torch

    import paceline
    import paceline.torch as pt

    model = make_model()
    with paceline.connect(job, name="w") as worker:
        optimizer = pt.Optimizer(
            torch.optim.SGD(model.parameters(), lr=1.0),
            model,
            worker,
            reduction="sum",
            age_aware=False,
        )
        for batch in optimizer.steps(paceline.Pass("data", 10**6, 1)):
            optimizer.zero_grad()
            model().backward()
            optimizer.step()
            if batch[0] == 5:
                open(f"{folder}/running", "w").close()
            if os.path.exists(f"{folder}/stop"):
                break


def main():
    import paceline
    import paceline.torch as pt

    control, rounds, wrong = (
        CONTROL,
        6,
        0,
    )  # The control takes the checkpoints, and does not roll back.
    with paceline.local_cluster(2, replicas=1) as job, tempfile.TemporaryDirectory() as folder:

        def cli(*words):
            return subprocess.run(
                ["paceline", *words, "--job", job],
                check=True,
                timeout=60,
                stdout=subprocess.DEVNULL,
            )

        def look():
            cli("export", f"{folder}/model.safetensors")
            model = make_model()
            pt.load(model, f"{folder}/model.safetensors")
            return int(model.weight.item()), int(model.batches)

        trainer = subprocess.Popen([sys.executable, __file__, "--script", job, folder])
        try:
            end = time.monotonic() + 90
            while not os.path.exists(f"{folder}/running"):
                assert trainer.poll() is None, "the script ended"
                assert time.monotonic() < end, "the script did not start"
                time.sleep(0.05)
            cli("checkpoint", f"{folder}/saved")
            print("expected: the buffer counts the same steps as the weight")
            for _ in range(rounds):
                time.sleep(1.5)
                before = look()
                if not control:
                    cli("restore", f"{folder}/saved", "--replace")
                time.sleep(0.5)
                weight, buffer = look()
                print(
                    f"seen:     before {before[0]}, {before[1]}; "
                    f"after{'' if control else ' the rollback'} the weight has {weight} and "
                    f"the buffer {buffer}"
                )
                wrong += weight != buffer
            assert trainer.poll() is None, "the script has ended"
        finally:
            trainer.kill()
    print(f"{wrong} of {rounds} differ")
    return 1 if wrong else 0


if __name__ == "__main__":
    if "--script" in sys.argv:
        sys.exit(script(*sys.argv[2:]))
    conclude(main)
