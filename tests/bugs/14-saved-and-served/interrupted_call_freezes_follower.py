"""One call of a followed model is interrupted by Ctrl-C, as in a notebook. From then on the model
silently stays at that version, while refresh() returns and staleness says that it is fresh.
"""

import signal

import torch

import paceline
import paceline.torch as pt

from ads_model import BATCHES, IDS, Model, join, train
from verdict import CONTROL, conclude, in_folder


def main(home):
    with paceline.local_cluster(1) as job:
        model, worker, optimizer = join(job)
        train(model, optimizer, BATCHES[:4])
        served = Model().eval()
        with pt.follow(served, job) as follower, torch.no_grad():
            if not CONTROL:
                signal.signal(signal.SIGINT, signal.default_int_handler)
                hook = served.top.register_forward_hook(
                    lambda *_: signal.raise_signal(signal.SIGINT)
                )
                try:
                    served(IDS)
                except KeyboardInterrupt:
                    hook.remove()
            with torch.enable_grad():
                train(model, optimizer, BATCHES[4:])
            follower.refresh(30)
            gap, staleness = (served(IDS) - model(IDS)).abs().max().item(), follower.staleness
        worker.close()
    print("expected: after refresh() the served model predicts as the job's")
    print(f"seen: its logits differ by {gap:.4f}, at a staleness of {staleness:.2f} s")
    return gap > 1e-5


if __name__ == "__main__":
    conclude(in_folder, main)
