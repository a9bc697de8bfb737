"""Draws the shapes that the contract allows.

run   = unit*
unit  = pass | source | unnamed loop | edit | epochs
epoch = setup, (pass | limited pass | shared loader | stateful source)*, verdict
"""

from programs.shape import EDITS, OWN_LOOPS

_ANYWHERE = (
    "pass",
    "pass",
    "limited",
    "limited",
    "files",
    "limited_files",
    "named",
    "stream",
    "itself",
)
_IN_EPOCHS = (*_ANYWHERE, "shared", "shared", "shared", "source", "source")
_OUTSIDE = (*_ANYWHERE, "unnamed", "again", "growing", "rest")
_ONCE_IN_A_RUN = ("again", "growing", "rest")


def draw_shape(random, program, most_units=4):
    runs = random.choice((1, 1, 2))
    return " / ".join(_Run(random, program).draw(most_units) for _ in range(runs))


class _Run:
    def __init__(self, random, program):
        self._random, self._program, self._used = random, program, set()

    def draw(self, most_units):
        kinds = (self._epochs, self._epochs, self._loop, self._loop, self._edit)
        count = self._random.randint(1, self._random.randint(1, most_units))
        return " ".join(self._random.choice(kinds)() + self._log() for _ in range(count))

    def _sometimes(self, words, one_in):
        return [] if self._random.randrange(one_in) else [words]

    def _log(self):
        return "".join(self._sometimes(" peek" if self._program.resumes else " read", 6))

    def _edit(self):
        return self._random.choice(EDITS)

    def _loop(self, words=_OUTSIDE):
        ruled_out = self._used & {*_ONCE_IN_A_RUN}
        if "rest" in self._used:
            ruled_out.add("limited")
        if not self._program.may_have_own_batches:
            ruled_out |= {*OWN_LOOPS}
        self._used.add(word := self._random.choice([it for it in words if it not in ruled_out]))
        return word

    def _epochs(self):
        loops = _IN_EPOCHS if self._program.resumes else (*_IN_EPOCHS, "unnamed", "unnamed")
        words = self._sometimes("freeze", 4)
        words += [self._loop(loops) for _ in range(self._random.choice((0, 1, 1, 1, 1, 1, 2, 2)))]
        is_long = bool(words) and words[-1] in ("limited", "limited_files")
        edits = [self._edit() for _ in range(self._random.choice((0, 0, 1, 1, 2)))]
        words += [*sorted(set(edits)), "judge"][:: self._random.choice((1, -1, -1))]
        stop = self._random.choice((None, None, None, "stop", "top", "end"))
        if stop == "stop":
            words.append("stop")
        elif stop == "end" and not edits and not self._program.one_judges:
            words.append("break")
        elif stop:
            words.insert(0, "break")
        elif is_long:
            words.append("finish")
        return f"( {' '.join(words)} )"
