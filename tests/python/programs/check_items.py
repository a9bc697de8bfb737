"""What must hold of the saved rounds: which items they have, and in what order."""

import itertools
from collections import Counter, defaultdict

from programs import data
from programs.audit import as_trained
from programs.shape import OWN_LOOPS


def check_rounds(program, rounds, loops_by_run, endings):
    """`loops_by_run` are those that plain PyTorch comes to."""
    pushes, earlier = [push for each in rounds for push in each], defaultdict(set)
    reached = {loop.index for loops in loops_by_run for loop in loops}
    extra = {push.loop for push in pushes} - reached
    assert not extra, f"loops {sorted(extra)} have trained after the stop"
    _check_order(program, rounds, pushes)
    for loops, ending in zip(loops_by_run, endings, strict=True):
        for loop in loops:
            own = [push for push in pushes if push.loop == loop.index]
            items = Counter(item for push in own for batch in push.batches for item in batch)
            before = earlier[data.name_of(loop)]
            _check_items(
                as_trained(program, own), loop, len(own), items, before, ending.is_cut_short
            )
            before.update(items)
            if _is_undisturbed(program, loop):
                _check_rounds_are_ddps(program, loop, rounds)


def _check_order(program, rounds, pushes):
    if program.mode == "lockstep":
        loops = [sorted({push.loop for push in each}) for each in rounds]
        is_right = all(len(it) == 1 for it in loops) and loops == sorted(loops)
        assert is_right, f"the rounds are of loops {loops}"
        return
    # Each worker has a clock of its own, so clocks do not say what was saved first.
    for push in pushes:
        late = {it.number for it in pushes if it.loop < push.loop} - set(push.follows)
        assert not late, f"rank {push.rank} began loop {push.loop} before pushes {late} were saved"


def _check_items(program, loop, steps, items, earlier, is_cut_short):
    name = f"loop {loop.index} ({loop.word})"
    if loop.word == "itself" and not program.is_patient:
        return  # Nothing is promised of it.
    offered = data.items_by(program, loop) - earlier
    twice = sorted(it for it, count in items.items() if count > 1 or it not in offered)
    assert not twice, f"{name} has saved items again: {twice}"
    if loop.is_left:
        assert data.LEFT_AT not in items, f"{name} has gone on past its `break`"
    elif loop.word in data.LIMITED:
        may_be_short = is_cut_short or offered == set(items)
        is_right = steps == program.limit or (may_be_short and steps < program.limit)
        assert is_right, f"{name} has saved {steps} steps, and its limit is {program.limit}"
    elif not is_cut_short:
        assert not (lost := offered - set(items)), f"{name} never saved {sorted(lost)}"


def _is_undisturbed(program, loop):
    """Then every worker has a step in every round, as under DDP."""
    is_even = program.loop != "trimmed" and not (program.peeks or program.suspends or loop.is_left)
    is_calm = program.fault is None and not (program.crash or program.stalls or program.is_illegal)
    # A later run does not wait for min_workers, and the others do not wait for a pause.
    is_together = loop.run == 0 and "peek" not in program.words
    return program.mode == "lockstep" and is_calm and is_even and is_together


def _check_rounds_are_ddps(program, loop, rounds):
    own = [pushes for pushes in rounds if pushes[0].loop == loop.index]
    shapes = [sorted(len(push.batches) for push in pushes) for pushes in own]
    problem = f"loop {loop.index}'s rounds are not DDP's. Their steps have these batches: {shapes}"
    if loop.word not in OWN_LOOPS:
        assert all(len(it) == program.workers for it in shapes[:-1]), problem
        return
    # As under DDP's Join, each rank has a step in every round until its batches have run out.
    ranks = [{push.rank for push in pushes} for pushes in own]
    assert all(later <= earlier for earlier, later in itertools.pairwise(ranks)), problem
