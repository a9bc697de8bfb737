"""Small programs, killed after each write to the job in turn, and once more in the restart."""

import random
from dataclasses import replace

from programs.check import NOT_STRUCK
from programs.processes import outcomes
from programs.program import draw


def draw_small(seed, **given):
    source = random.Random(f"{seed} small")
    small = {"items": 16, "epochs": 2, "limit": 1 + seed % 2, "workers": source.choice((1, 1, 2))}
    plain = {"mode": "lockstep", "resumes": True, "launched_twice": False, "anonymous": False}
    fault = source.choice(("kill", "kill_all"))
    return draw(seed, most_units=2, **small | plain | {"fault": fault} | given)


def sweep(program, judge, stride):
    """Gives the Verdict of the first crash that fails, or else one that counts them."""
    count = 0
    while True:
        crash = 1 + program.seed % stride + count * stride
        ((_, verdict),) = outcomes(judge, [replace(program, crash=crash)], 1)
        if verdict is None or not verdict.is_right:
            return verdict
        if verdict.remark == NOT_STRUCK:
            return verdict._replace(program=program, remark=f"{count} crash points")
        count += 1
