"""Inside `with optimizer.paused():`, load_state_dict() and changes to buffers do not reach the job
yet, and paceline.export() there neither writes nor refuses them. A script that loads its best
weights, tests them and exports in one block ships the last weights instead.
"""

import copy

import torch

import paceline

from ads_model import BATCHES, differences, exported, join, train
from verdict import CONTROL, conclude, in_folder


def main(home):
    with paceline.local_cluster(1) as job:
        model, worker, optimizer = join(job)
        train(model, optimizer, BATCHES[:8])
        torch.save(model.state_dict(), f"{home}/best.pt")
        train(model, optimizer, BATCHES[8:])
        try:
            with optimizer.paused(), torch.no_grad():
                model.load_state_dict(torch.load(f"{home}/best.pt"))
                model.calibration.fill_(-2.0)
                tested = copy.deepcopy(model.state_dict())
                if not CONTROL:
                    shipped = exported(job, home)
            if CONTROL:
                shipped = exported(job, home)
            wrong = differences(tested, shipped)
        except paceline.Error as error:
            print("refused:", error)
            wrong = {}
        worker.close()
    print(f"expected: the export is the model that was tested\nseen: it differs in {wrong}")
    return wrong


if __name__ == "__main__":
    conclude(in_folder, main)
