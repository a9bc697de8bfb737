"""Workers wait for each other at a barrier, and know how far their pass has come."""

import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from skips import skipping

import paceline


@pytest.fixture(name="job")
def small_job():
    with paceline.local_cluster(replicas=1, spares=0, durability="memory", stuck_timeout=1) as job:
        yield job


def await_status(job, text):
    deadline = time.monotonic() + 30
    while text not in (said := paceline.status(job)["waiting_for"]):
        assert time.monotonic() < deadline, said


@pytest.mark.parametrize("how", ["barrier", "leave_barrier", "close"])
def test_a_barrier_waits_for_those_who_named_it_and_status_says_for_whom(job, how):
    with (
        paceline.connect(job, "early") as early,
        paceline.connect(job, "late") as late,
        paceline.connect(job, "other") as other,
        ThreadPoolExecutor() as pool,
    ):
        other.barrier("another", 0)
        late.barrier("end", 0)
        waiting = pool.submit(early.barrier, "end", 1, 60)
        await_status(job, "late to reach barrier 1 of 'end'")
        assert not waiting.done()
        getattr(late, how)(*(("end", 1) if how == "barrier" else ()))
        waiting.result()


def test_a_barrier_does_not_wait_for_a_process_that_was_killed(job):
    script = "import paceline, sys; w = paceline.connect(sys.argv[1], 'w'); w.barrier('end', 1); "
    command = [sys.executable, "-c", script + "print(flush=True); input()", job]
    with (
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process,
        paceline.connect(job) as worker,
    ):
        process.stdout.readline()
        with pytest.raises(paceline.Unavailable, match="w to reach barrier 2"):
            worker.barrier("end", 2, timeout=2)
        process.kill()
        worker.barrier("end", 2, timeout=60)


def evict(job, name):
    command = [sys.executable, "-m", "paceline", "evict", name, "--job", job]
    subprocess.run(command, check=True, capture_output=True)


def test_a_barrier_gives_up_an_evicted_worker_that_hangs_until_it_goes_on():
    with (
        paceline.local_cluster(replicas=1, spares=0, durability="memory", idle_timeout=3) as job,
        paceline.connect(job, "early") as early,
        paceline.connect(job, "hung") as hung,
    ):
        hung.barrier("end", 0)
        step = hung.begin()
        evict(job, "hung")
        early.barrier("end", 1, timeout=60)
        with pytest.raises(paceline.StepDropped):
            step.push().wait(60)
        hung.barrier("end", 1, timeout=60)
        with pytest.raises(paceline.Unavailable, match="hung to reach barrier 2"):
            early.barrier("end", 2, timeout=5)


def test_a_barrier_holds_through_a_change_of_coordinator(up):
    cluster = up(shards=1)
    with cluster.connect("early") as early, cluster.connect("late") as late:
        late.barrier("end", 0)
        with ThreadPoolExecutor() as pool:
            waiting = pool.submit(early.barrier, "end", 1, 60)
            await_status(cluster.job, "late to reach")
            nodes = cluster.status()["nodes"]
            [active] = (it for it in nodes if it["role"] == "coordinator" and it["leader"])
            os.kill(active["pid"], signal.SIGKILL)
            late.dense("after the takeover", 1)
            await_status(cluster.job, "late to reach")
            assert not waiting.done()
            late.barrier("end", 1, timeout=60)
            waiting.result()


@pytest.mark.parametrize("late", [0, 1])
def test_ranks_with_unequal_batches_take_the_clock_after_a_barrier_together(late):
    def first_clocks(worker, rank):
        firsts = []
        for number in (1, 2, 3):
            firsts.append(
                min(step.clock for step, _ in skipping(worker.steps(range(4 - 2 * rank))))
            )
            with worker.paused():
                worker.barrier("end", number, 60)
                time.sleep(0.3 * (rank == late))
        return firsts

    patient = {"mode": "lockstep", "silent_timeout": 60, "stuck_timeout": 60}
    with (
        paceline.local_cluster(replicas=1, spares=0, durability="memory", **patient) as job,
        paceline.connect(job) as one,
        paceline.connect(job) as two,
        ThreadPoolExecutor() as pool,
    ):
        one.barrier("end", 0)
        two.barrier("end", 0)
        assert list(pool.map(first_clocks, (one, two), (0, 1))) == [[0, 4, 8]] * 2


def test_a_step_knows_how_far_its_pass_has_come(job):
    with paceline.connect(job) as worker:
        seen = [
            step.pass_progress() for step, _ in skipping(worker.steps(paceline.Pass("p", 10, 4)))
        ]
        assert seen == [(0, 2.5, 1), (1, 2.5, 1), (2, 2.5, 1)]
        assert not worker.came_late
        assert not list(worker.steps(paceline.Pass("p", 10, 4, fingerprint="same")))
        assert worker.came_late
        with pytest.raises(ValueError, match="only a step of a pass"):
            worker.begin().pass_progress()


def test_status_names_a_worker_that_hangs_in_a_step_that_nobody_waits_for(job):
    with paceline.connect(job, "w") as worker:
        for _ in skipping(worker.steps(paceline.Pass("p", 1, 1))):
            await_status(job, "w, whose own code has been in one step")


def test_a_script_may_name_a_barrier_for_each_epoch_but_not_go_back_to_a_forgotten_one(job):
    with paceline.connect(job) as worker:
        for epoch in range(70):
            worker.barrier(f"epoch {epoch}", 0)
            worker.barrier(f"epoch {epoch}", 1)
        worker.barrier("epoch 6", 2)
        with pytest.raises(paceline.InvalidArgument, match="64 barriers at most"):
            worker.barrier("epoch 5", 2)


def test_a_barrier_gives_no_clock_to_a_paused_worker_that_has_never_trained(job):
    paceline.set_mode("lockstep", job)
    with (
        paceline.connect(job, "trainer") as trainer,
        paceline.connect(job, "scorer") as scorer,
        scorer.paused(),
        ThreadPoolExecutor() as pool,
    ):
        scorer.barrier("end", 0)
        trainer.barrier("end", 0)
        waiting = pool.submit(scorer.barrier, "end", 1, 60)
        await_status(job, "trainer to reach")
        for step, _ in trainer.steps([0]):
            step.push()
        trainer.barrier("end", 1, 60)
        waiting.result()
        states = {it["name"]: it["state"] for it in paceline.status(job)["workers"]}
        assert states["scorer"] != "live"


@pytest.mark.parametrize("batches", [range(4), paceline.Pass("p", 4, 1)], ids=["own", "pass"])
def test_a_barrier_does_not_open_without_a_step_that_was_dropped_before_a_break(job, batches):
    with paceline.connect(job, "w") as worker, paceline.connect(job, "other") as other:
        seen = worker.sparse("seen", 1)
        worker.barrier("trained", 0)
        for step, _ in (loop := worker.steps(batches)):
            subprocess.run(
                [sys.executable, "-m", "paceline", "evict", "w", "--job", job], check=True
            )
            step.push({seen: ([0], [1])})
            break
        with pytest.raises(paceline.StepDropped, match="barrier would open without it"):
            worker.barrier("trained", 1)
        with pytest.raises(paceline.Unavailable, match="w to reach"):
            other.barrier("trained", 1, timeout=1)
        other.leave_barrier()
        other.close()
        for step, _ in loop:
            step.push({seen: ([0], [1])})
        worker.barrier("trained", 1)
        assert paceline.observe(job).read({"seen": [0]})["seen"] == 4
