"""A script edits the job and then trains. It is run again only to edit, and ends normally without
close(). Its edit, which the adapter has kept back, is silently lost. With --control it closes.
"""

import subprocess
import sys

import paceline

from verdict import CONTROL, conclude, on_cluster

SCRIPT = """
import sys, torch, paceline, paceline.torch as pt
job, banned, *flags = sys.argv[1:]
model = pt.convert(torch.nn.Embedding.from_pretrained(torch.ones(4, 1), freeze=False))
worker = paceline.connect(job, "trainer")
optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
with optimizer.editing(), torch.no_grad():
    model.weight[int(banned)] = 0
if "--train" in flags:
    for _ in optimizer.steps(paceline.Pass("monday", 2, 1)):
        optimizer.zero_grad()
        model(torch.tensor([0])).sum().backward()
        optimizer.step()
if "--close" in flags:
    worker.close()
"""


def main(job, folder, _):
    (script := folder / "train.py").write_text(SCRIPT)
    flags = ["--close"] * CONTROL
    subprocess.run([sys.executable, script, job, "1", "--train", *flags], check=True)
    subprocess.run([sys.executable, script, job, "2", *flags], check=True)
    seen = paceline.observe(job).read({"weight": [0, 1, 2, 3]})["weight"].ravel().tolist()
    print(f"expected [-1, 0, 0, 1], seen {seen}")
    return seen != [-1, 0, 0, 1]


if __name__ == "__main__":
    conclude(on_cluster, main)
