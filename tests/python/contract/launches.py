"""Runs a function as a script, in a process of its own whose folder is the job's."""

import multiprocessing
import os
import signal
import tempfile
import traceback
import uuid
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import wait
from pathlib import Path
from threading import Lock

import torch
from programs import cluster
from torch.testing import assert_close

import paceline

# The tests' own process has threads, so it is not the one that forks.
_PROCESSES = multiprocessing.get_context("forkserver")
_PROCESSES.set_forkserver_preload(["paceline.torch", "torch._dynamo", "pytest"])
_STARTING = Lock()  # A start reaps every child that has ended, and two would race for one.
_HANG_SECONDS = 200


class Refused(Exception):
    """The script has ended with InvalidArgument."""


class Killed(Exception):
    pass


def _run(folder, environment, outcome, script, arguments, options):
    os.chdir(folder)
    os.environ.update(environment)
    signal.alarm(_HANG_SECONDS)
    try:
        result = script(*arguments, **options)
    except paceline.InvalidArgument as error:
        result = Refused(str(error))
    except BaseException:
        result = AssertionError(traceback.format_exc())
    torch.save(result, outcome)
    os._exit(0)


class Launch:
    def __init__(self, folder, environment, script, arguments, options):
        self._outcome = Path(folder, f"outcome {uuid.uuid4()}")
        given = folder, environment, self._outcome, script, arguments, options
        self.process = _PROCESSES.Process(target=_run, args=given)
        with _STARTING:
            self.process.start()

    def result(self):
        """Waits for the script's end."""
        wait([self.process.sentinel])
        with _STARTING:
            self.process.join()
        if self.process.exitcode == -signal.SIGKILL:
            raise Killed
        assert self.process.exitcode == 0, "the script has hung or crashed"
        result = torch.load(self._outcome, weights_only=False)
        if isinstance(result, Exception):
            raise result
        return result


class Job:
    def __init__(self, path):
        self.path, self.folder, self._launches = path, path.parent, []

    def start(self, script, *arguments, environment=None, **options):
        environment = {"PACELINE_JOB": str(self.path), **(environment or {})}
        self._launches.append(
            launch := Launch(self.folder, environment, script, arguments, options)
        )
        return launch

    def run(self, script, *arguments, **options):
        """Starts it again after each kill."""
        while True:
            try:
                return self.start(script, *arguments, **options).result()
            except Killed:
                continue

    def run_ranks(self, count, script):
        """Each rank is restarted alone."""
        with ThreadPoolExecutor(count) as pool:
            ranks = [pool.submit(self.run, script, environment=it) for it in _ranks(count)]
        return [it.result() for it in ranks]

    def first_refusal(self, count, script):
        """Or None. The other ranks may wait for the refused one for ever."""
        running = [self.start(script, environment=it) for it in _ranks(count)]
        by_sentinel = {it.process.sentinel: it for it in running}
        while by_sentinel:
            try:
                by_sentinel.pop(wait(by_sentinel)[0]).result()
            except Refused as refusal:
                return refusal
        return None

    def command(self, *words):
        cluster.command(self.path, *words)

    def notes(self):
        """The lines that toy.note() has written whole, as lists of numbers."""
        path = self.folder / "notes"
        lines = path.read_text().split("\n")[:-1] if path.exists() else []
        return [[int(word) for word in line.split()] for line in lines]

    def kill_launches(self):
        for launch in self._launches:
            launch.process.kill()


def _ranks(count):
    return [{"RANK": str(rank), "WORLD_SIZE": str(count)} for rank in range(count)]


def in_pytorch(script, *arguments, **options):
    """With no job."""
    with tempfile.TemporaryDirectory() as folder:
        return Launch(folder, {}, script, arguments, options).result()


def assert_same(result, wanted):
    assert_close(result, wanted, atol=1e-4, rtol=0)
