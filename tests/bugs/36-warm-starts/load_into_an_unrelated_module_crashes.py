"""Once paceline.torch is imported, load_state_dict(assign=True) into any module whose storage was
freed, as offloading does, is a segmentation fault. A load under FakeTensorMode raises, too.

With --control the adapter is not imported.
Kind: needless error (in code that has nothing to do with Paceline)
Promise: a script that worked on 0.8.0 goes on working.
Cause: early_loads._heard_load clones the old parameters before each load (d09acfb5).
"""

import torch

import forks
import verdict

if not verdict.CONTROL:
    import paceline.torch  # noqa: F401


def script():
    layer = torch.nn.Linear(8, 8)
    layer.weight.untyped_storage().resize_(0)
    layer.load_state_dict(torch.nn.Linear(8, 8).state_dict(), assign=True)
    layer(torch.ones(8))


def main():
    (process := forks.start(script)).join()
    print("exit code", process.exitcode)
    return process.exitcode != 0


verdict.conclude(main)
