"""Day 1's script ends normally without worker.close(). Day 2's, with batches of its own, is taken
for a restart after a crash, and goes on with day 1's decayed rate.
"""

import subprocess
import sys

from verdict import CONTROL, conclude, on_cluster

DAY = f"""
import sys, torch, paceline, paceline.torch as pt
model, worker = torch.nn.Linear(1, 1), paceline.connect(sys.argv[1])
optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1.0), model, worker)
decay, rates = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5), []
for _ in optimizer.steps(range(8)):
    rates.append(optimizer.param_groups[0]["lr"])
    optimizer.zero_grad()
    model(torch.ones(1)).sum().backward()
    optimizer.step()
    decay.step()
print(rates[0])
{"worker.close()" if CONTROL else ""}
"""


def main(job, *_):
    command = [sys.executable, "-c", DAY, job]
    subprocess.run(command, check=True, capture_output=True)
    second = subprocess.run(command, capture_output=True, text=True, check=False)
    if second.returncode:
        assert "schedule=" in second.stderr, second.stderr
        print("day 2 was refused")
        return False
    print(f"day 2 began at a rate of {float(second.stdout)}, where PyTorch's is 1")
    return float(second.stdout) != 1


if __name__ == "__main__":
    conclude(on_cluster, main)
