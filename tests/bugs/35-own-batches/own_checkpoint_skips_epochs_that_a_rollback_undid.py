"""A script over its own batches resumes at the epoch that its own checkpoint names. The job has
been rolled back to before that, so the checkpoint must be refused, or the undone epochs trained.

With --control there is no rollback.
"""

import torch

import paceline
import paceline.torch as pt

import verdict

EPOCHS = 4


def launch(job, file, epochs):
    model, first = torch.nn.ParameterList([torch.zeros(EPOCHS)]), 0
    with paceline.connect(job, "trainer") as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model, lr=1), model, worker)
        if file.exists():
            first, state = torch.load(file)
            optimizer.load_state_dict(state)
        for epoch in range(first, epochs):
            for item in optimizer.steps([epoch], resumes_itself=True):
                (-model[0][item]).backward()
                optimizer.step()
            torch.save((epoch + 1, optimizer.state_dict()), file)


def main(job, scratch, control):
    launch(job, scratch / "own.pt", 1)
    paceline.checkpoint(scratch / "saved", job)
    launch(job, scratch / "own.pt", 3)
    if not control:
        paceline.restore(scratch / "saved", job, replace=True)
    try:
        launch(job, scratch / "own.pt", EPOCHS)
    except (paceline.RolledBack, paceline.InvalidArgument) as error:
        print("refused:", error)
        verdict.need("Load nothing" in str(error), error)
        return control
    counts = paceline.observe(job).read({"0": None})["0"].tolist()
    print("times that each epoch was trained:", counts)
    return 0 in counts


verdict.conclude(verdict.on_patient_cluster, main)
