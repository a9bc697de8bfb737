"""Runs one program on a cluster of its own, and asserts what the contract promises."""

import shutil
from collections import Counter
from contextlib import contextmanager

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import torch

import paceline
from programs import audit, cluster
from programs import model as shared
from programs.fleet import Fleet
from programs.program import ITEMS
from programs.replay import Replay
from programs.script import own_batches

TOLERANCE = 1e-4


def check(program, etcd, evidence):
    """Gives a remark for the report. If it raises, the logs are in the folder `evidence`."""
    with cluster.job(etcd, **_settings(program)) as job, _kept_on_failure(job.parent, evidence):
        folder = job.parent
        if program.source == "files":
            _write_files(folder / "files")
        fleet = Fleet(program, job, folder)
        days = fleet.run()
        assert fleet.has_struck or not program.breach, "the script never came to its breach"
        rounds = audit.saved_rounds(job, folder)
        (folder / "rounds").write_text("".join(f"{pushes}\n" for pushes in rounds))
        _check_items(program, rounds)
        if not program.may_drift:
            _check_order_of_epochs(program, rounds)
        if program.is_undisturbed:
            _check_rounds_are_ddps(program, rounds)
        in_job = _parameters_in(job, program)
        if program.mode == "lockstep":
            _check_against_pytorch(program, rounds, audit.offered_starts(folder), days, in_job)
        elif program.edit:
            _check_edits(program, days[-1])
        return "" if fleet.has_struck or not program.fault else "the fault came too late"


@contextmanager
def _kept_on_failure(folder, evidence):
    try:
        yield
    except Exception:
        shutil.copytree(folder, evidence, dirs_exist_ok=True)
        raise


def _settings(program):
    mode = int(program.mode) if program.mode.isdigit() else program.mode
    settings = {"mode": mode, "min_workers": program.workers - (program.fault == "late")}
    if program.fault in (None, "slow", "breach"):  # A busy machine must not add a fault.
        settings |= {"silent_timeout": 60, "idle_timeout": 60, "stuck_timeout": 60}
    return settings


def _write_files(folder):
    folder.mkdir()
    for number, items in enumerate(np.array_split(np.arange(ITEMS), 3)):
        pq.write_table(pa.table({"item": items}), folder / f"{number}.parquet", row_group_size=20)


def _epochs_trained(program):
    """Early stopping ends a day after its second epoch."""
    return [epoch for epochs in program.days for epoch in (epochs[:2] if program.stop else epochs)]


def _check_items(program, rounds):
    batches = [batch for pushes in rounds for push in pushes for batch in push.batches]
    counts = Counter((batch.epoch, item) for batch in batches for item in batch.items)
    wanted = {(epoch, item) for epoch in _epochs_trained(program) for item in range(ITEMS)}
    assert not (lost := wanted - set(counts)), f"never saved, as (epoch, item): {sorted(lost)}"
    assert not (extra := set(counts) - wanted), f"saved after the stop: {sorted(extra)}"
    twice = sorted(key for key, count in counts.items() if count > 1)
    assert program.may_repeat or not twice, f"saved twice, as (epoch, item): {twice}"


def _check_order_of_epochs(program, rounds):
    pushes = [push for each in rounds for push in each]
    if program.mode == "lockstep":
        epochs = [batch.epoch for push in pushes for batch in push.batches]
        assert epochs == sorted(epochs), f"the epochs were saved as {epochs}"
        return
    # Each worker has a clock of its own, so clocks do not say what was saved first.
    for push in pushes:
        (epoch,) = {batch.epoch for batch in push.batches}
        late = {it.number for it in pushes if it.batches[0].epoch < epoch} - set(push.follows)
        assert not late, f"rank {push.rank} began epoch {epoch} before pushes {late} were saved"


def _check_rounds_are_ddps(program, rounds):
    size, whole = program.steps_per_epoch, [program.k] * program.workers
    for epoch in _epochs_trained(program):
        own = [pushes for pushes in rounds if pushes[0].batches[0].epoch == epoch]
        shapes = [[len(push.batches) for push in pushes] for pushes in own]
        problem = f"the rounds are not DDP's. Their steps have these numbers of batches: {shapes}"
        if program.uneven:
            assert list(map(sorted, shapes)) == _shapes_under_join(program), problem
        else:
            assert shapes[: size - 1] == [whole] * (size - 1), problem
            assert len(shapes) == size, problem


def _shapes_under_join(program):
    """Each rank has a step in every round, until its batches have run out."""
    counts, k = [len(own_batches(program, rank)) for rank in range(program.workers)], program.k
    return [
        sorted(min(count - done, k) for count in counts if count > done)
        for done in range(0, max(counts), k)
    ]


def _parameters_in(job, program):
    """Read past the adapter."""
    observer, found = paceline.observe(job), {}
    for name, parameter in shared.make_model(program, 0, is_plain=True).named_parameters():
        table = shared.user_table_name(program) if name == "user.weight" else name
        is_sparse = name.startswith(("user", "tags", "tally")) and program.formula != "adam"
        values = observer.read({table: np.arange(len(parameter)) if is_sparse else None})[table]
        found[name] = torch.tensor(values).view(parameter.shape)
    return found


def _check_against_pytorch(program, rounds, starts, days, in_job):
    """A rank 0 that is restarted before the first step replaces the weights, so any may count."""
    replays = [Replay(program, seed).run(rounds) for seed in starts]
    wanted = min(replays, key=lambda it: max(_differences(in_job, it[-1][0]).values()))
    _check_weights("the job", in_job, wanted[-1][0])
    if program.may_drift:
        return
    for results, (weights, losses) in zip(days, wanted, strict=True):
        for rank, (own_weights, own_losses) in enumerate(results):
            _check_weights(f"rank {rank}", own_weights, weights)
            # Outside epochs(), a worker that comes back validates whatever the job has by then.
            if program.in_epochs or program.is_undisturbed:
                problem = f"rank {rank} validated {own_losses}, and PyTorch {losses}"
                assert len(own_losses) == len(losses), problem
                assert np.allclose(own_losses, losses, rtol=0, atol=TOLERANCE), problem


def _differences(weights, wanted):
    return {name: (it - wanted[name]).abs().max().nan_to_num(1) for name, it in weights.items()}


def _check_weights(whose, weights, wanted):
    off = {
        name: f"{it:.1e}" for name, it in _differences(weights, wanted).items() if it > TOLERANCE
    }
    assert not off, f"the weights of {whose} differ from PyTorch's: {off}"


def _check_edits(program, results):
    """Under a bound. Each edit counts once, and comes after every step of the loop before it."""
    wanted = sum(len(shared.edits_after(program, epoch)) for epoch in _epochs_trained(program))
    for rank, (weights, _) in enumerate(results):
        edits, missed = weights["edits"].item(), weights["missed"].item()
        assert edits == wanted, f"rank {rank} has {edits:.0f} edits, and not {wanted}"
        assert not missed, f"edits came before {missed:.0f} items of their loops"
