"""In PyTorch a state_dict() that was not copied follows the weights. Here its dense tensors follow
and its embeddings stand still, so saving it later silently writes a model that never existed: the
newest tower over old rows.
"""

import torch
from torch.nn.functional import binary_cross_entropy_with_logits as log_loss

import paceline

from ads_model import BATCHES, CLICKS, IDS, Model, differences, join, train
from verdict import CONTROL, conclude, in_folder


def main(home):
    plain = Model()
    sgd, expected = torch.optim.SGD(plain.parameters(), lr=0.5), plain.state_dict()
    for batch in BATCHES:
        sgd.zero_grad()
        log_loss(plain(IDS[batch]), CLICKS[batch]).backward()
        sgd.step()
    with paceline.local_cluster(1) as job:
        model, worker, optimizer = join(job)
        try:
            train(model, optimizer, BATCHES[:8])
            checkpoint = {"model": model.state_dict()}
            train(model, optimizer, BATCHES[8:])
            if CONTROL:
                checkpoint = {"model": model.state_dict()}
            torch.save(checkpoint, f"{home}/model.pt")
            wrong = differences(expected, torch.load(f"{home}/model.pt")["model"])
        except paceline.Error as error:
            print("refused:", error)
            wrong = {}
        worker.close()
    print(f"expected: the file equals plain PyTorch's\nseen: it differs in {wrong}")
    return wrong


if __name__ == "__main__":
    conclude(in_folder, main)
