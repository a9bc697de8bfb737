"""A program's statements, and the text that stands for them.

In "decay pass ( shared judge ) / files", a slash parts two runs, and brackets hold the body of
epochs(). Each word is one statement. A "!" after a loop's word leaves it by `break`.
"""

import itertools
import re
from functools import cache
from typing import NamedTuple

# Loops whose items all workers share.
PASSES = {
    "pass": "a Pass with a name of its own",
    "again": "a Pass that each run trains again",
    "fixed": "a Pass whose name is always the same",
    "limited": "the next steps of one long Pass",
    "rest": "all that is left of the long Pass",
    "files": "a FilePass with a name of its own",
    "growing": "one FilePass over a folder that gains a file before each run",
    "limited_files": "the next steps of one long FilePass",
    "shared": "a DataLoader with shared=True",
}
# Loops over each rank's own batches.
OWN_LOOPS = {
    "source": "a stateful source with no name",
    "reused": "one such source for all epochs",
    "named": "a stateful source with a name of its own",
    "stream": "the next batches of one named source that never ends",
    "itself": "a source that keeps its position in a file",
    "unnamed": "batches that cannot be resumed",
}
LOOPS = PASSES | OWN_LOOPS
EDITS = ("decay", "load")
OTHERS = {
    "judge": "validates, saves, notes the loss in `state`, and steps a scheduler of epochs",
    "stop": "stop_job(), after a bad epoch",
    "break": "leaves the epochs after a bad one, with stop_job() if training follows",
    "finish": "stop_job(), once the long pass has run out",
    "freeze": "freezes a table, or thaws it after the first epoch",
    "peek": "validates in paused()",
    "read": "saves the weights",
    "rate": "halves the rates",
    "advance": "steps the scheduler",
    "write": "changes a weight, in no edit",
    "count": "changes `state`",
}


class Statement(NamedTuple):
    word: str
    index: int  # It rises through the whole program.
    run: int
    epoch: int | None = None
    is_left: bool = False


class Epochs(NamedTuple):
    index: int
    bodies: list  # The statements of each epoch.
    is_left_open: bool  # A `break` may leave it, and no unit follows that would commit it.


class Run(NamedTuple):
    number: int
    first: int  # The indices of its set-up and of its end.
    last: int
    units: list

    @property
    def statements(self):
        bodies = (it.bodies if isinstance(it, Epochs) else [[it]] for it in self.units)
        return [it for each in bodies for body in each for it in body]


def words_of(shape):
    return re.findall(r"[()/]|[^()/\s]+", shape)


def units_of(text):
    """Of one run. Each is a word, or the list of an epoch's words."""
    return [word or body.split() for body, word in re.findall(r"\((.*?)\)|([^()\s]+)", text)]


@cache
def runs_of(shape, epochs):
    indices = itertools.count()

    def statement(word, run, epoch=None):
        if word.removesuffix("!") not in (*LOOPS, *EDITS, *OTHERS):
            raise ValueError(f"'{word}' is no statement of shape.py")
        return Statement(word.removesuffix("!"), next(indices), run, epoch, word.endswith("!"))

    def unit(words, run, later):
        if isinstance(words, str):
            return statement(words, run)
        index = next(indices)
        bodies = [[statement(word, run, epoch) for word in words] for epoch in range(epochs)]
        is_last = all(isinstance(it, str) and it in OTHERS for it in later)
        return Epochs(index, bodies, is_last and "break" in words)

    def run(number, text):
        first, found = next(indices), units_of(text)
        units = [unit(it, number, found[at + 1 :]) for at, it in enumerate(found)]
        return Run(number, first, next(indices), units)

    return [run(*it) for it in enumerate(shape.split("/"))]
