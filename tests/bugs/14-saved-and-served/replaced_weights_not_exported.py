"""After training, load_state_dict(best, assign=True) replaces the model's parameters. The job never
gets them, and neither paceline.export() nor worker.close() notices, so the export silently holds
the last weights while the script's model shows the best.
"""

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
            model.load_state_dict(torch.load(f"{home}/best.pt"), assign=not CONTROL)
            wrong = differences(torch.load(f"{home}/best.pt"), exported(job, home))
            worker.close()
        except paceline.Error as error:
            print("refused:", error)
            wrong = {}
    print(f"expected: the export equals best.pt, or an error\nseen: it differs in {wrong}")
    return wrong


if __name__ == "__main__":
    conclude(in_folder, main)
