"""Legal programs with one thing changed anywhere. The result must be PyTorch's, or an error.

Most then meet a kill, since what is illegal is what a restart could not do alike.
"""

import random
from dataclasses import replace

from programs.program import consistent, draw
from programs.shape import words_of

_STATEMENTS = (
    *("read", "read", "read", "judge", "rate", "rate", "advance", "write", "count", "freeze"),
    *("decay", "break", "pass", "fixed", "fixed", "unnamed", "shared", "source", "reused"),
)
_LEFT = ("pass", "files", "shared", "source", "named", "unnamed")
# What the script changes before its relaunch, with the choices that make the change matter.
CHANGES = {
    "rates": {},
    "period": {"schedule": "warm_cosine"},
    "clip_norm": {"clip": "norm"},
    "data": {},
    "limit": {},
    "accumulate": {"loop": "accumulate", "schedule": "cycle"},
}
# With "one_name", all epochs() and all edits have the same name. With "old_run", the first run is
# launched again after the second. "no_run" and "no_takeover" leave out run= and takes_over=.
MISUSES = (*CHANGES, "one_name", "old_run", "no_run", "no_takeover")
_KINDS = (*["insertion"] * 16, "break", "break", *MISUSES)


def draw_illegal(seed, **given):
    source = random.Random(f"{seed} illegal")
    kind = given.pop("misuse", None) or source.choice(_KINDS)
    fixed = {"is_illegal": True, "mode": "lockstep", "resumes": True, "one_judges": False}
    fixed["fault"] = source.choice((None, "kill", "kill", "kill_all"))
    if kind == "break":  # With company, the others would train on while this worker reads.
        fixed |= {"workers": 1, "loop": "plain", "suspends": False}
    elif kind in CHANGES:
        fixed |= {"fault": "kill_all", "operator": False} | CHANGES[kind]
    elif kind == "no_run":
        fixed["unnamed_run"] = True
    elif kind == "no_takeover":
        fixed["fault"] = "abandoned"
    program = draw(seed, misuse=kind if kind in MISUSES else None, **fixed | given)
    if kind in MISUSES:
        return consistent(replace(program, shape=_shape_for(kind, program.shape)))
    words = words_of(program.shape)
    word = f"{source.choice(_LEFT)}!" if kind == "break" else source.choice(_STATEMENTS)
    at = source.randint(0, len(words))
    if word in ("fixed", "decay") and source.randrange(2):  # One name may then be used twice.
        words.insert(source.randint(0, len(words)), word)
    words.insert(at, word)
    program = replace(program, shape=" ".join(words))
    if "percent" not in given:  # The kill comes after the statement.
        least = 100 * at // len(words)
        program = replace(program, percent=least + (100 - least) * program.percent // 100)
    return consistent(program)


def _shape_for(misuse, shape):
    """Nothing is promised of a source that resumes itself, and few loops have fingerprints."""
    if misuse == "old_run":
        return shape if "/" in shape else f"{shape} / pass"
    if misuse not in CHANGES:
        return shape
    shape = shape.replace("itself", "named").partition(" / ")[0]
    if misuse == "limit":
        return shape if "limited" in shape else f"limited {shape}"
    return f"pass {shape}" if misuse == "data" and not shape.startswith("(") else shape
