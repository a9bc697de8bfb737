"""Runs the programs of some seeds. Each line ends with the choices that are not the plainest.

python tests/python/programs 0:200 -j 4
python tests/python/programs 17 fault=kill percent=80    # Seed 17, with two choices changed.
python tests/python/programs plain workers=2 shape='( shared judge )'    # Nothing is drawn.
python tests/python/programs 17 --shrink                 # The plainest program that fails too.
python tests/python/programs 0:30 --crashes              # Each is killed at each of its writes.
python tests/python/programs 0:200 --illegal             # PyTorch's result, or an error.
python tests/python/programs 0:40 --breaking             # Each breaks a rule, and must be refused.
python tests/python/programs 0:200 -j 8 stalls=True      # Processes stop for moments, at random.
"""

import argparse
import shutil
import sys
import tempfile
import time
import traceback
import warnings
from dataclasses import fields
from functools import partial
from pathlib import Path
from typing import NamedTuple

from programs import cluster
from programs.breaches import BREACHES, draw_breaking
from programs.check import check
from programs.crashes import draw_small, sweep
from programs.illegal import MISUSES, draw_illegal
from programs.processes import outcomes
from programs.program import CHOICES, Program, consistent, draw
from programs.shrinking import shrink

_GENERATORS = {"crashes": draw_small, "illegal": draw_illegal, "breaking": draw_breaking}


class Verdict(NamedTuple):
    program: Program
    is_right: bool
    remark: str


def parse_choice(text):
    name, _, value = text.partition("=")
    types = {it.name: it.type for it in fields(Program)}
    if name not in types:
        sys.exit(f"{name} is none of {list(types)}")
    if name == "shape" or types[name] is int:
        return name, types[name](value)
    choices = {it.name: it.metadata["choices"] for it in CHOICES}
    choices |= {"breach": BREACHES, "misuse": MISUSES, "fault": (*choices["fault"], "breach")}
    spelled = {str(it): it for it in choices.get(name, (False, True))}
    if value not in spelled:
        sys.exit(f"{name} is one of {list(spelled)}")
    return name, spelled[value]


def programs_of(seeds, given, generator):
    if seeds == "plain":
        needs = BREACHES[given["breach"]].choices if "breach" in given else {}
        return [consistent(Program(**needs | given))]
    first, _, end = seeds.partition(":")
    drawing = _GENERATORS.get("breaking" if "breach" in given else generator, draw)
    return [drawing(seed, **given) for seed in range(int(first), int(end or int(first) + 1))]


def judge(program, etcd, kept):
    try:
        return Verdict(program, True, check(program, etcd, kept / str(program.seed)))
    except AssertionError as error:
        return Verdict(program, False, str(error))
    except Exception:
        return Verdict(program, False, traceback.format_exc())


def report(program, judging):
    began, verdict = time.monotonic(), judging(program)
    verdict = verdict or Verdict(program, False, "its process died")
    line = f"{program.seed} {'ok' if verdict.is_right else 'FAIL'} {time.monotonic() - began:.1f}s"
    print(
        f"{line} {verdict.program}" + f"\n    {verdict.remark}" * bool(verdict.remark), flush=True
    )
    return verdict


def summarise(verdict, kept):
    """Three lines, marked so that CI's stage can repeat them at its end."""
    program, lines = verdict.program, verdict.remark.strip().splitlines()
    print(f"FAILED seed {program.seed}, whose logs are in {kept / str(program.seed)}")
    print("FAILED   python tests/python/programs plain", program)
    print("FAILED  ", " ... ".join(lines[:1] + lines[1:][-1:]))  # A traceback ends with its error.


def _parser():
    parser = argparse.ArgumentParser(
        "python tests/python/programs",
        description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("seeds", help="SEED, FIRST:END or plain")
    parser.add_argument("choices", nargs="*", metavar="CHOICE=VALUE", help="see program.py")
    parser.add_argument("-j", "--jobs", type=int, default=1, help="programs that run at once")
    for name in _GENERATORS:
        parser.add_argument(f"--{name}", action="store_const", const=name, dest="generator")
    parser.add_argument("--stride", type=int, default=1, help="with --crashes: every n-th write")
    parser.add_argument("--shrink", action="store_true")
    return parser


def verdicts_of(words):
    """Carries out a command line."""
    options = _parser().parse_intermixed_args(words)
    warnings.filterwarnings("ignore", message=r".*lr_scheduler\.step\(\)")
    given = dict(map(parse_choice, options.choices))
    programs = programs_of(options.seeds, given, options.generator)
    kept = Path(tempfile.mkdtemp(prefix="paceline-programs-"))
    with cluster.etcd() as etcd:
        judging = once = partial(judge, etcd=etcd, kept=kept)
        if options.generator == "crashes":
            judging = partial(sweep, judge=once, stride=options.stride)
        ended = outcomes(partial(report, judging=judging), programs, options.jobs)
        verdicts = [it or Verdict(program, False, "its process died") for program, it in ended]
        failed = [it for it in verdicts if not it.is_right]
        for verdict in failed:
            summarise(verdict, kept)
        seeds = sorted(it.program.seed for it in failed)
        print(f"{len(failed)} of {len(programs)} failed:", *seeds)
        if options.shrink and failed:
            print("The plainest that fails: plain", shrink(failed[0].program, once, options.jobs))
    if not failed:
        shutil.rmtree(kept)
    return verdicts


def main(words):
    return not all(it.is_right for it in verdicts_of(words))
