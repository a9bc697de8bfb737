"""Forked processes that each apply one function to what they are sent.

A ProcessPoolExecutor's share one pipe, so one that dies as it writes leaves the pool waiting.
"""

import multiprocessing
import os
import pickle
import signal
import socket
import sys
import threading
import time
import traceback
from collections.abc import Callable
from contextlib import suppress
from multiprocessing.connection import Connection
from multiprocessing.process import BaseProcess
from multiprocessing.util import Finalize
from queue import SimpleQueue
from typing import Any

import numpy as np

_SECONDS_TO_END = 1.0


class Died(Exception):
    """One of the processes has."""


class _Traceback(Exception):
    """Of an error in one of the processes."""


class Forks:
    """They are forked, as a DataLoader's are, so the function may be a closure."""

    def __init__(self, count: int, work: Callable[[Any], Any]) -> None:
        self._idle = SimpleQueue[tuple[Connection, Connection]]()
        started: list[tuple[Connection, BaseProcess]] = []
        # Also when it is dropped, and before multiprocessing waits for its children at the exit.
        self.close = Finalize(self, _end, (started,), exitpriority=0)
        context = multiprocessing.get_context("fork")
        for _ in range(count):
            (questions, heard), (answers, said) = context.Pipe(), context.Pipe(duplex=False)
            with heard, said:
                process = context.Process(target=_serve, args=(heard, said, work))
                process.start()
            started.append((questions, process))
            self._idle.put((questions, answers))

    def apply(self, argument: object) -> Any:
        """Gives what `work` returns or raises. For threads of its own, which wait their turn."""
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGPIPE])  # A script may let that kill it.
        questions, answers = self._idle.get()
        try:
            questions.send_bytes(pickle.dumps(argument, pickle.HIGHEST_PROTOCOL))
            answer = answers.recv_bytes()
        except (OSError, EOFError) as error:
            raise Died from error
        finally:
            self._idle.put((questions, answers))
        result, trace = pickle.loads(answer)
        if not trace:
            return result
        try:
            raise result from _Traceback(f"\n{trace}")
        finally:
            del result  # A cycle through this frame would keep the processes.


def _end(started: list[tuple[Connection, BaseProcess]]) -> None:
    for questions, _ in started:
        with suppress(OSError), socket.socket(fileno=os.dup(questions.fileno())) as link:
            link.shutdown(socket.SHUT_RDWR)  # A close would not do, since other forks have a copy.
    deadline = time.monotonic() + _SECONDS_TO_END
    for _, process in started:
        process.join(max(deadline - time.monotonic(), 0))
        process.kill()
        process.join(_SECONDS_TO_END)


def _serve(questions: Connection, answers: Connection, work: Callable[[Any], Any]) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C is for the parent.
    threading.Thread(target=_end_with_parent, daemon=True).start()
    np.random.seed()  # Or all processes would draw the same numbers.
    if torch := sys.modules.get("torch"):
        torch.set_num_threads(1)  # The parent's threads are not here.
        torch.default_generator.seed()
    with suppress(OSError, EOFError):
        while True:
            answers.send_bytes(_answer(work, questions.recv_bytes()))


def _end_with_parent() -> None:
    parent = multiprocessing.parent_process()
    assert parent is not None
    parent.join()
    os._exit(1)


def _answer(work: Callable[[Any], Any], question: bytes) -> bytes:
    """multiprocessing's own pickling would put tensors in shared memory, which a kill leaves."""
    try:
        return pickle.dumps((work(pickle.loads(question)), ""), pickle.HIGHEST_PROTOCOL)
    except BaseException as error:
        trace = "".join(traceback.format_exception(error))
        # A class whose __init__ takes other arguments than its `args` does not unpickle as it was.
        for form in error, _Bare(error):
            with suppress(Exception):
                if str(pickle.loads(answer := pickle.dumps((form, trace)))[0]) == str(error):
                    return answer
        return pickle.dumps((RuntimeError(f"{type(error).__name__}: {error}"), trace))


class _Bare:
    """Unpickles as the error, without a call of its __init__."""

    def __init__(self, error: BaseException) -> None:
        self._error = error

    def __reduce__(self) -> tuple[Any, ...]:
        return _bare, (type(self._error), self._error.args), vars(self._error)


def _bare(kind: type[BaseException], arguments: tuple[object, ...]) -> BaseException:
    return kind.__new__(kind, *arguments)
