"""Runs one program on a cluster of its own, and asserts what the contract promises."""

import shutil
from contextlib import contextmanager

import numpy as np
import torch
from torch.testing import assert_close

import paceline
from programs import audit, cluster
from programs import model as shared
from programs.check_items import check_rounds
from programs.fleet import Fleet, Refused
from programs.replay import replay
from programs.shape import Epochs

TOLERANCE = 1e-4
NOT_STRUCK = "the fault never came"


def check(program, etcd, evidence):
    """Gives a remark for the report. If it raises, the logs are in the folder `evidence`."""
    with cluster.job(etcd, **_settings(program)) as job, _kept_on_failure(job.parent, evidence):
        folder = job.parent
        fleet = Fleet(program, job, folder)
        try:
            endings = fleet.run()
        except Refused as refusal:
            return str(refusal)
        assert not program.must_be_refused, "it was not refused"
        assert fleet.has_struck or not program.breach, "the script never came to its breach"
        with paceline.observe(job) as observer, observer.snapshot() as snapshot:
            rounds, in_job = audit.saved_rounds(snapshot, folder), _weights_in(snapshot, program)
        (folder / "rounds").write_text("".join(f"{pushes}\n" for pushes in rounds))
        replays = _closest_replays(program, rounds, endings, audit.offered_starts(folder), in_job)
        check_rounds(program, rounds, [it.loops for it in replays], endings)
        if program.mode == "lockstep":
            _check_rates(rounds, replays)
        _check_weights(program, "the job", in_job, replays[-1].weights)
        for ending, each in zip(endings, replays, strict=True):
            _check_results(program, ending, each)
            _check_files(program, ending, each, audit.saved_files(folder))
        if program.breach:
            return (folder / "refusal").read_text()
        return "" if fleet.has_struck or not program.fault else NOT_STRUCK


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
    if program.is_patient:
        settings |= {"silent_timeout": 60, "idle_timeout": 60, "stuck_timeout": 60}
    return settings


def _weights_in(snapshot, program):
    """Read past the adapter."""
    found, weights = {}, shared.weights_of(shared.make_model(program, 0, is_plain=True))
    del weights["constant"]
    for name, weight in weights.items():
        table = shared.user_table_name(program) if name == "user.weight" else name
        is_sparse = name.startswith(("user", "tags")) and program.formula != "adam"
        values = snapshot.read({table: np.arange(len(weight)) if is_sparse else None})[table]
        found[name] = torch.tensor(values).view(weight.shape)
    return found


def _closest_replays(program, rounds, endings, starts, in_job):
    """Any launch that could start the job may have done so."""
    tried = []
    for seed in starts:
        replays = _replays(program, seed, rounds, endings, int(in_job["edits"]))
        off = _differences(program, in_job, replays[-1].weights)
        if not off:
            return replays
        tried.append((max(off.values()), replays))
    return min(tried, key=lambda it: it[0])[1]


def _replays(program, seed, rounds, endings, edits_in_job):
    """A run that was cut short may lack its last edits, if none of its steps follows them."""
    replays = replay(program, seed, rounds, endings)
    lacking, omitted = sum(len(it.edits) for it in replays) - edits_in_job, []
    for ending, each in zip(endings, replays, strict=True):
        if ending.is_cut_short and lacking > 0:
            trained = [it[0].loop for it in rounds if it[0].loop < each.run.last]
            omitted += [it for it in each.edits[-lacking:] if it.index > max(trained, default=0)]
    if not omitted:
        return replays
    without = replay(program, seed, rounds, endings, omitted)
    for each, whole in zip(without, replays, strict=True):
        # The verdict that was cut short saw its own edits, which count only once it ends.
        bodies = [body for it in each.run.units if isinstance(it, Epochs) for body in it.bodies]
        places = {str(it.index) for body in bodies if omitted[0] in body for it in body}
        for name, weights in whole.files.items():
            if not name.startswith("best") and name.split()[1] in places:
                each.files[name] = weights
    return without


def _check_rates(rounds, replays):
    """The weights would show it too, but not where."""
    wanted = {number: rate for each in replays for number, rate in each.rates.items()}
    for push in (it for pushes in rounds for it in pushes):
        rate = wanted[push.number]
        assert np.isclose(push.rate, rate), f"PyTorch has the rate {rate:.6} for {push}"


def _differences(program, weights, wanted):
    names = weights if program.mode == "lockstep" else shared.COUNTS
    found = {name: (weights[name] - wanted[name]).abs().max().nan_to_num(1) for name in names}
    return {name: float(f"{it:.1e}") for name, it in found.items() if it > TOLERANCE}


def _check_weights(program, whose, weights, wanted):
    off = _differences(program, weights, wanted)
    assert not off, f"the weights of {whose} differ from PyTorch's: {off}"


def _check_results(program, ending, wanted):
    for rank, weights, state in ending.results:
        whose = f"rank {rank} at the end of run {wanted.run.number}"
        _check_weights(program, whose, weights, wanted.weights)
        problem = f"the state of {whose} is {state}, and PyTorch's is {wanted.state}"
        tolerance = TOLERANCE if program.mode == "lockstep" else 10  # Counts are checked below.
        assert_close(state, wanted.state, rtol=0, atol=tolerance, msg=problem)
        assert all(state[it] == wanted.state[it] for it in ("bad", "count")), problem


def _check_files(program, ending, wanted, files):
    """Every writing must be right, unless a rollback has undone it. Then the last one must be."""
    if ending.is_cut_short and program.fault == "rollback":
        return
    for name, weights in wanted.files.items():
        writings = [it for it in files if it.name == name]
        if name.startswith("best"):  # It is written over, by whoever decides.
            is_known = program.mode == "lockstep" and program.fault != "rollback"
            if not (is_known and program.rank_0_decides) or ending.is_cut_short:
                continue
            writings = [it for it in writings if it.rank == 0][-1:]
        elif name.startswith("read") and not program.resumes and program.workers > 1:
            continue  # The others train on meanwhile.
        assert writings or ending.is_cut_short, f"'{name}' was never saved"
        for each in writings[-1:] if program.fault == "rollback" else writings:
            _check_weights(program, f"rank {each.rank}'s '{name}'", each.weights, weights)
