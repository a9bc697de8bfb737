"""Scores from a copy of the model in this process, which follows the job's promoted exports.

Each line of input is JSON such as {"user": [1, 2], "ad": [7, 7]}, and gets a line of chances.
"""

import json
import sys

import torch
from model import FEATURES, ClickModel

import paceline.torch as pt


def main() -> None:
    model = ClickModel().eval()
    follower = pt.follow(model, promoted=True)
    for request in map(json.loads, sys.stdin):
        if request.get("latest"):  # Otherwise it never waits, and may be a moment behind.
            follower.refresh()
        with torch.no_grad():
            logits = model({name: torch.tensor(request[name]) for name in FEATURES})
        print(json.dumps(logits.sigmoid().tolist()), flush=True)


if __name__ == "__main__":
    main()
