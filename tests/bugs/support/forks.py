"""PyTorch workers as forked processes."""

import multiprocessing

import torch._dynamo  # noqa: F401  It takes seconds, so it is imported once, before any fork.

mp = multiprocessing.get_context("fork")


def start(function, *arguments):
    process = mp.Process(target=function, args=arguments, daemon=True)
    process.start()
    return process


def finish(*processes):
    for process in processes:
        process.join(100)
        assert process.exitcode == 0, f"a worker ended with {process.exitcode}"


def wait(event):
    assert event.wait(90), "timed out"
