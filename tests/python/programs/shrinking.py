"""Makes a failing program plainer, for as long as it still fails."""

from dataclasses import replace

from programs.breaches import BREACHES
from programs.processes import outcomes
from programs.program import CHOICES, consistent
from programs.shape import words_of


def shrink(program, judge, jobs):
    """It may arrive at another failure than the one that it began with."""

    def fails(candidate):
        """Some fail only by chance, so each job has a try."""
        verdicts = [it for _, it in outcomes(judge, [candidate] * jobs, jobs)]
        return any(it is None or not it.is_right for it in verdicts)

    needed = BREACHES[program.breach].choices if program.breach else ()
    for choice in (it for it in CHOICES if it.name not in needed):
        plainer = consistent(replace(program, **{choice.name: choice.default}))
        if plainer != program and fails(plainer):
            program = plainer
    for at in reversed(range(len(words_of(program.shape)))):
        words = words_of(program.shape)
        if words[at] not in "()":
            shorter = consistent(replace(program, shape=" ".join(words[:at] + words[at + 1 :])))
            program = shorter if fails(shorter) else program
    return program
