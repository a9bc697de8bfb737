"""A script that never closes its worker does not end well if a rollback has undone its batches."""

import subprocess
import sys

import pytest

SCRIPT = """
import gc, sys, paceline
job, folder, kind, ending = sys.argv[1:]

def train():
    worker = paceline.connect(job, "a")
    if kind == "arrays":
        worker.sparse("seen", 1)
        paceline.checkpoint(folder + "/before", job)
        for step, item in worker.steps(range(3)):
            step.push({"seen": ([item], [1])})
        kept = worker
    else:
        import torch, paceline.torch as pt
        model = torch.nn.Linear(1, 1)
        kept = pt.Optimizer(torch.optim.SGD(model.parameters(), 0.1), model, worker)
        paceline.checkpoint(folder + "/before", job)
        for _ in kept.steps(range(3)):
            kept.backward(model(torch.ones(1)).sum(), 1)
            kept.step()
    paceline.checkpoint(folder + "/after", job)
    print(flush=True)
    input()
    if ending == "exit":
        with worker:
            sys.exit()
    worker.tables()
    return kept if ending == "kept" else None

log = open(folder + "/log", "w")
log.write("buffered")
kept = train()
if ending == "collected":
    gc.collect()
"""


@pytest.mark.parametrize(
    ("kind", "ending", "back_to"),
    [
        ("arrays", "kept", "before"),
        ("arrays", "kept", "after"),
        ("arrays", "let go", "before"),
        ("arrays", "let go", "after"),
        ("torch", "kept", "before"),
        ("torch", "kept", "after"),
        ("torch", "let go", "before"),
        ("torch", "collected", "before"),
        ("torch", "collected", "after"),
        ("torch", "exit", "before"),
    ],
)
def test_the_exit_fails_only_if_batches_are_undone(up, tmp_path, kind, ending, back_to):
    cluster = up(shards=1, replicas=1, patient=True)
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    command = [sys.executable, "-c", SCRIPT, cluster.job, tmp_path, kind, ending]
    with subprocess.Popen(command, text=True, **pipes) as script:
        script.stdout.readline()
        cluster.run("restore", tmp_path / back_to, "--replace")
        _, errors = script.communicate("\n")
    is_undone = back_to == "before"
    assert (script.returncode, "Start the script again" in errors) == (is_undone,) * 2, errors
    assert (tmp_path / "log").read_text() == "buffered"
