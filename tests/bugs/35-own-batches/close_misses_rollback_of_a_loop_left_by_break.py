"""If a script's last loop was left by break, a rollback of its steps goes unnoticed: export()
writes the old model, and close() raises nothing.

Lightning leaves every loop over a loader in that way. A loop that has run out (the control) gets
RolledBack from close().
Kind: lost data
Needs: ordinary fault
Promise: A55 (docs/pytorch.md, rule 6: "worker.close() raises it if the last loop was undone")
Cause: python/paceline/torch/state/rollbacks.py:Rollbacks.settle goes by note_steps, which for a
  loop that was left is called only by the next loop, edit or epoch
  (progress.py:Progress.leave_loop).
"""

import subprocess
import time

import torch

import paceline
import paceline.torch as pt

import verdict


def main(job, folder, control):
    model = torch.nn.Linear(1, 1, bias=False)
    torch.nn.init.zeros_(model.weight)
    try:
        with paceline.connect(job) as worker:
            optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
            for count in optimizer.steps(range(1, 21 if control else 1000)):
                (-model.weight.sum()).backward()  # The weight counts the steps.
                optimizer.step()
                if count == 5:
                    paceline.checkpoint(folder / "saved", job)
                if count == 20 and not control:
                    break
            verdict.need(model.weight.item() == 20, "20 steps are saved")
            subprocess.run(
                ["paceline", "restore", folder / "saved", "--replace", "--job", job], check=True
            )
            time.sleep(2)  # The script validates meanwhile.
            paceline.export(folder / "model.safetensors", job)
    except paceline.RolledBack as error:
        print("RolledBack:", error)
        return False
    steps = paceline.load_export(folder / "model.safetensors").read({"weight": None})["weight"]
    print(f"the script has ended well after 20 steps, and its export has {steps}")
    return True


verdict.conclude(verdict.on_cluster, main)
