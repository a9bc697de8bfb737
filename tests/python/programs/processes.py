"""Processes are forked from one that has PyTorch loaded, since importing it costs two programs."""

import ctypes
import multiprocessing
import signal
from multiprocessing.connection import wait

FORK = multiprocessing.get_context("fork")
_PR_SET_PDEATHSIG = 1


def die_with_parent():
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)


def outcomes(function, items, jobs):
    """Calls it for each item in a process of its own.

    Yields each item as its call ends, with the result, or with None if the process died.
    """

    def call(item, sender):
        die_with_parent()
        sender.send(function(item))

    waiting, running = list(items), {}
    while waiting or running:
        while waiting and len(running) < jobs:
            receiver, sender = FORK.Pipe(duplex=False)
            process = FORK.Process(target=call, args=(item := waiting.pop(0), sender))
            process.start()
            sender.close()
            running[receiver] = process, item
        for receiver in wait(list(running)):
            process, item = running.pop(receiver)
            try:
                result = receiver.recv()
            except EOFError:
                result = None
            receiver.close()
            process.join()
            yield item, result
