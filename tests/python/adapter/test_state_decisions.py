"""What a script has decided between loops outlasts a restart, or the restart is refused."""

import subprocess
import sys
from contextlib import nullcontext, suppress
from pathlib import Path

import pytest
import torch
from state_support import ROWS, Crash, in_job, items, launch, on_ranks, train, wrap

import paceline


def run(job, epochs, saved=None, crash_in=None):
    with launch(job) as (model, optimizer):
        if saved:
            optimizer.load_state_dict(saved)
        for epoch in epochs:
            train(model, optimizer, items(f"epoch {epoch}"), 2 if epoch == crash_in else None)
        return optimizer.state_dict()


@pytest.mark.parametrize("epochs", [[3], [2, 3], []])
def test_a_scripts_own_checkpoint_cannot_skip_passes_that_were_undone(job, tmp_path, epochs):
    saved = run(job, [0])
    paceline.checkpoint(tmp_path / "job", job)
    saved = run(job, [2], run(job, [1], saved))
    paceline.restore(tmp_path / "job", job, replace=True)
    with pytest.raises(paceline.RolledBack, match="lacks the end of pass 'epoch 1'"):
        run(job, epochs, saved)
    assert in_job(job) == [1] * ROWS
    run(job, range(4), saved)
    assert in_job(job) == [4] * ROWS


@pytest.mark.parametrize("crash_in", [2, None])
def test_a_restart_cannot_end_before_the_place_of_an_unfinished_run(job, crash_in):
    run(job, range(3), crash_in=crash_in)
    refused = pytest.raises(paceline.InvalidArgument, match="stopped after pass 'epoch 1'")
    with refused if crash_in else nullcontext():
        run(job, range(2))
    run(job, range(3))
    assert in_job(job) == [3] * ROWS


@pytest.mark.parametrize("how", ["crash between passes", "stop amid a pass", "no block"])
def test_a_run_is_unfinished_until_it_has_ended_or_another_has_begun(job, how):
    worker = paceline.connect(job, "w")
    with suppress(Crash), nullcontext() if how == "no block" else worker:
        model, optimizer = wrap(worker)
        train(model, optimizer, items("epoch 0"))
        train(model, optimizer, items("epoch 1"), 2 if how == "no block" else None)
        if how == "crash between passes":
            raise Crash
        optimizer.stop_job()
        train(model, optimizer, items("epoch 2"))
    paceline.connect(job, "w").close()
    with pytest.raises(paceline.InvalidArgument, match="stopped after pass 'epoch 0'"):
        run(job, [0])
    run(job, [7, 8], crash_in=8)
    run(job, [0])


_UNCLOSED = """
import multiprocessing, os, sys
from state_support import items, paceline, train, wrap

def main(job, end):
    made = wrap(paceline.connect(job, "w"))
    for epoch in range(2):
        train(*made, items(f"epoch {epoch}"))
    exec(end)

if sys.argv[1] == "forked":
    multiprocessing.get_context("fork").Process(target=main, args=sys.argv[2:]).start()
else:
    main(*sys.argv[2:])
"""


@pytest.mark.parametrize("where", ["main", "forked"])
@pytest.mark.parametrize("end", ["", "sys.exit(0)", "1 / 0", "os.kill(os.getpid(), 9)"])
def test_a_run_with_no_close_ends_only_with_an_orderly_exit(job, where, end):
    subprocess.run([sys.executable, "-c", _UNCLOSED, where, job, end], cwd=Path(__file__).parent)
    assert in_job(job) == [2] * ROWS
    refused = pytest.raises(paceline.InvalidArgument, match="stopped after pass 'epoch 0'")
    with nullcontext() if end in ("", "sys.exit(0)") else refused:
        run(job, [0])
    run(job, [0, 1])
    run(job, [0])


def test_a_run_ends_with_a_launch_that_has_only_its_last_pass(job):
    run(job, range(2), crash_in=1)
    run(job, [1])
    run(job, [0])
    assert in_job(job) == [2] * ROWS


@pytest.mark.parametrize("trains", [False, True])
def test_a_scoring_loop_does_not_let_a_restart_end(job, trains):
    run(job, range(2), crash_in=1)
    refused = pytest.raises(paceline.InvalidArgument, match="stopped after pass 'epoch 0'")
    with nullcontext() if trains else refused, launch(job) as (model, optimizer):
        train(model, optimizer, items("epoch 0"))
        for _ in optimizer.steps(range(2)):
            optimizer.skip()
        if trains:
            train(model, optimizer, [[0]])


@pytest.mark.parametrize("has_second_optimizer", [False, True])
def test_a_restart_may_skip_all_batches_before_its_cursor(job, has_second_optimizer):
    def script(passes, crashes=False):
        with launch(job, name="w") as (model, optimizer):
            done = int(optimizer.worker.cursor or 0)
            for epoch in range(passes):
                train(model, optimizer, items(f"epoch {epoch}"))
            if has_second_optimizer:
                model, optimizer = wrap(optimizer.worker)
            for at in optimizer.steps(range(2)):
                if at < done:
                    optimizer.skip()
                else:
                    model(torch.tensor([at])).sum().backward()
                    optimizer.step(cursor=b"%d" % (at + 1))
            if crashes:
                raise Crash

    script(2, crashes=True)
    with pytest.raises(paceline.InvalidArgument, match="stopped after pass 'epoch 0'"):
        script(1)
    script(2)


def test_a_restart_cannot_stop_the_job_after_a_pass_that_it_has_skipped(job):
    run(job, range(2), crash_in=1)
    with launch(job) as (model, optimizer):
        train(model, optimizer, items("epoch 0"))
        with pytest.raises(paceline.InvalidArgument, match="which it has skipped"):
            optimizer.stop_job()
        assert not optimizer.worker.stopped


def test_a_refusal_that_nobody_has_heard_fails_the_process_after_its_other_handlers():
    script = (
        "import atexit; atexit.register(print, 'handled');"
        "from paceline._late_refusal import LateRefusal; LateRefusal().keep('why', False)"
    )
    ended = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True)
    assert (ended.returncode, ended.stdout) == (1, "handled\n")
    assert "InvalidArgument: why" in ended.stderr


def test_rank_0s_first_values_count_unless_a_rank_changes_them(job):
    def script(model, optimizer, rank):
        state = {"best": None, "count": 0} if rank else {"best": 0.3, "count": 0, "own": 1}
        for epoch in optimizer.epochs("run", 2, state):
            train(model, optimizer, items(f"epoch {epoch}"))
            state["count"] += rank
        return state

    assert on_ranks(job, script) == [{"best": 0.3, "count": 2, "own": 1}] * 2


def test_a_restart_in_the_first_epoch_keeps_the_score_of_the_start(job):
    for crash_at in (2, None):
        with launch(job) as (model, optimizer):
            state = {"first": model.steps.item()}
            for _ in optimizer.epochs("run", 1, state):
                train(model, optimizer, items("all"), crash_at)
    assert state == {"first": 0}


def test_an_object_that_has_entered_the_state_is_kept_until_a_script_makes_it(job):
    made, state = torch.nn.Linear(1, 1), {}
    with launch(job) as (_, optimizer):
        for _ in optimizer.epochs("run", 1, state):
            state["head"] = made
    with launch(job) as (_, optimizer):
        for _ in optimizer.epochs("run", 2, state := {"head": None}):
            with pytest.raises(paceline.InvalidArgument, match="Make the object above"):
                state["head"].eval()
    with launch(job) as (_, optimizer):
        for epoch in optimizer.epochs("run", 4, state := {"head": torch.nn.Linear(1, 1)}):
            if epoch == 3:
                raise Crash
            assert state["head"].weight == made.weight
            state["head"] = None
    with launch(job) as (_, optimizer):
        state = {"head": made}
        assert list(optimizer.epochs("run", 4, state)) == [3]
    assert state == {"head": None}
