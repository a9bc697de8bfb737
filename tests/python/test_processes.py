import _thread
import multiprocessing
import operator
import signal
import subprocess
import time

import pytest
from numpy.testing import assert_array_equal

import paceline

WAITS = {
    "connect": "down(); ready(); paceline.connect()",
    "begin": "step.push(); ready(); worker.begin()",
    "wait": "ticket = step.push(); ready(); ticket.wait()",
    "close": "step.push(); ready(); worker.close()",
    "read": "down(); ready(); step.read({table: None})",
}


@pytest.mark.parametrize("wait", WAITS)
def test_ctrl_c_interrupts(up, wait):
    cluster = up(mode="lockstep")
    script = f"""
import os, signal, sys, paceline
signal.signal(signal.SIGINT, signal.default_int_handler)
down = lambda: os.system(f'{{sys.executable}} -m paceline down >&2')
ready = lambda: print(flush=True)
with paceline.connect(name="idle"), paceline.connect(name="w") as worker:
    table = worker.dense("t", 1)
    step = worker.begin()
    {WAITS[wait]}
"""
    with cluster.python("-c", script, stderr=subprocess.PIPE) as process:
        try:
            process.stdout.readline()
            time.sleep(0.3)
            process.send_signal(signal.SIGINT)
            _, errors = process.communicate(timeout=30)
        finally:
            process.kill()
    assert process.returncode == -signal.SIGINT
    assert errors.rstrip().endswith("KeyboardInterrupt")


BAD_ENDS = {
    "error": "1 / 0",
    "status 1": "sys.exit(1)",
    "handler": "signal.signal(15, lambda *_: sys.exit(0)); signal.raise_signal(15)",
    "caught Ctrl-C": "try: raise KeyboardInterrupt\n    except KeyboardInterrupt: sys.exit(0)",
}


@pytest.mark.parametrize("end", BAD_ENDS)
def test_a_script_that_is_cut_short_does_not_wait_for_a_job_that_is_down(up, end):
    script = f"""
import os, signal, sys, paceline
with paceline.connect(name="w") as worker:
    for step, _ in worker.steps(range(2)):
        step.push({{worker.dense("t", 1): [1]}})
    os.system(f'{{sys.executable}} -m paceline down >&2')
    {BAD_ENDS[end]}
"""
    with up().python("-c", script, stderr=subprocess.PIPE) as process:
        try:
            _, errors = process.communicate(timeout=120)
        finally:
            process.kill()
    assert "timed out waiting to leave the job" in errors


def test_a_signal_handler_can_close_a_worker_that_is_waiting(up):
    cluster = up(min_workers=2)
    script = """
import signal, sys, paceline
worker = paceline.connect(name="w")
signal.signal(signal.SIGALRM, lambda *_: (worker.close(), sys.exit(7)))
signal.alarm(1)
worker.begin()
"""
    with cluster.python("-c", script, stderr=subprocess.PIPE) as process:
        assert process.communicate() == ("", "")
    assert process.returncode == 7


def test_holding_the_gil_does_not_stop_heartbeats(up):
    cluster = up(mode="lockstep", min_workers=2)
    script = """
import ctypes, paceline
with paceline.connect(name="busy") as worker:
    step = worker.begin()
    ctypes.PyDLL(None).sleep(3)
    step.push().wait()
"""
    with cluster.python("-c", script) as busy, cluster.connect("waiting") as worker:
        worker.begin().push().wait()
    assert busy.returncode == 0


def test_a_script_that_forgets_to_close_still_flushes_and_leaves(up):
    cluster = up()
    script = (
        "import paceline; w = paceline.connect(name='w'); w.begin().push({w.dense('t', 1): [5]})"
    )
    with cluster.python("-c", script) as process:
        assert process.wait() == 0
    assert_array_equal(cluster.observe("t"), [5])
    assert [worker for worker in cluster.status()["workers"] if worker["state"] != "left"] == []


@pytest.mark.filterwarnings("ignore:.*multi-threaded.*fork:DeprecationWarning")
def test_a_forked_child_cannot_disturb_its_parent_but_can_connect(up):
    cluster = up(mode="async")
    with cluster.connect("parent") as worker:
        table = worker.dense("t", 1)

        def child():
            with pytest.raises(paceline.Error, match="fork"), worker:
                worker.begin()
            with cluster.connect("child") as own:
                own.begin().push({table: [10]})

        for _ in range(5):
            worker.begin().push({table: [1]})
            process = multiprocessing.get_context("fork").Process(target=child)
            process.start()
            process.join()
            assert process.exitcode == 0
    assert_array_equal(cluster.observe("t"), [55])


def test_workers_of_one_rank_do_not_replace_each_other(up, monkeypatch):
    monkeypatch.setenv("PACELINE_JOB", str(up(mode="async").job))
    monkeypatch.setenv("RANK", "7")
    with paceline.connect() as trainer:
        with paceline.connect() as scorer:
            assert scorer.name != trainer.name
        trainer.begin().push().wait()
        assert trainer.name.startswith("rank7-")


def test_a_rank_that_looks_for_its_cursor_is_told_to_give_a_name(up, monkeypatch):
    monkeypatch.setenv("PACELINE_JOB", str(up().job))
    with paceline.connect() as worker:
        assert worker.cursor is None
    with paceline.connect(name="rank7") as worker:
        worker.begin().push(cursor=b"3")
    monkeypatch.setenv("RANK", "7")
    with paceline.connect() as worker, pytest.raises(ValueError, match="'rank7'"):
        _ = worker.cursor
    with paceline.connect(name="rank7") as worker:
        assert worker.cursor == b"3"


def test_a_missing_job_is_named(tmp_path):
    with pytest.raises(paceline.Error, match="nowhere"):
        paceline.connect(tmp_path / "nowhere", name="w")


EXIT_WHILE_READING = """
import threading, time, paceline

def read_for_ever():
    while True:
        paceline.observe().read({})

for _ in range(3):
    threading.Thread(target=read_for_ever, daemon=True).start()
time.sleep(0.1)
"""


def test_a_process_may_exit_while_daemon_threads_use_tls(up):
    cluster = up(shards=1)
    for command in ("down", "certs", "up"):
        cluster.run(command)
    for _ in range(20):
        with cluster.python("-c", EXIT_WHILE_READING) as process:
            assert process.wait(60) == 0


def test_ctrl_c_is_not_lost_while_a_handle_is_freed(up):
    observers = [paceline.observe(up().job)]
    handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt):
            # No Python code runs between the two.
            list(map(operator.methodcaller("__call__"), [_thread.interrupt_main, observers.clear]))
    finally:
        signal.signal(signal.SIGINT, handler)
