"""In `with paceline.connect()`, a script sets weights at its top in editing(repeatable=True), and
trains three epochs, each a FilePass. It fails in the validation after the second. The restart makes
the edit again and skips the two finished passes, so their training is wiped with no word. Seen
first under torchrun's restarts with a TablePass.

The control has a Pass for each epoch.
Promise: docs/pytorch.md: a restart's is discarded "in `with paceline.connect()` until that block
ends well". CHANGELOG: "Nor does it repeat one at the script's top between passes"
Cause: Editor.end_loop() calls sequels.end(is_for_good=False) for files, which forgets the note of
an unfinished launch though the block is still open.
Kind: lost data, in silence
"""

import contextlib

import pyarrow as pa
import pyarrow.parquet as pq
import torch

import paceline
import paceline.torch as pt

import verdict


@contextlib.contextmanager
def launch(job, lr=1.0, **options):
    model = torch.nn.ParameterList([torch.zeros(1)])
    with paceline.connect(job) as worker:
        yield model[0], pt.Optimizer(torch.optim.SGD(model, lr), model, worker, **options)


def train(weight, optimizer, name):
    """One step, which adds the rate to the weight."""
    for _ in optimizer.steps(paceline.Pass(name, 1, 1, fingerprint=name)):
        (-weight.sum()).backward()
        optimizer.step()


def main(job, scratch, control):
    pq.write_table(pa.table({"id": [1]}), scratch / "rows.parquet")
    for dies_in in 1, None:
        with contextlib.suppress(MemoryError), launch(job) as (weight, optimizer):
            with optimizer.editing(repeatable=True):
                weight.data.zero_()
            for epoch in range(3):
                name = f"epoch {epoch}"
                if control:
                    train(weight, optimizer, name)
                else:
                    for _ in optimizer.steps(paceline.FilePass(name, scratch, 1)):
                        (-weight.sum()).backward()
                        optimizer.step()
                if epoch == dies_in:
                    raise MemoryError
            got = weight.item()
    print(f"one process: 3; restarted: {got}")
    return got != 3


verdict.conclude(verdict.on_patient_cluster, main)
