"""Takes the adapter's safeguards away one at a time, and checks that a program notices each.

mutants.toml lists them. A `refusal` is given by a program that meets it, so it names no line of
the source: the `raise` that ends the program is removed, and so is any that stands behind it, until
the program fails. A `mechanism` is an edit, whose `old` must match its file under python/paceline
exactly once; spacing does not count. `program` is a command line of the generators, and `test` one
of pytest. Every breach of breaches.py is a `refusal` too. The checkout is never changed.
"""

import argparse
import importlib
import os
import runpy
import shlex
import shutil
import sys
import tempfile
import tomllib
from contextlib import redirect_stdout
from functools import partial
from pathlib import Path
from typing import NamedTuple

import pytest

import paceline
from programs import refusals
from programs.processes import outcomes

HERE = Path(__file__).resolve().parent
# The simulator's mutants are patched in the same way.
Patch = runpy.run_path(str(HERE.parents[1] / "sim" / "mutation" / "mutate.py"))["Mutant"]


class Trial(NamedTuple):
    has_failed: bool
    remark: str


def _use_patched_adapter(texts, folder):
    assert "paceline.torch" not in sys.modules
    copy = folder / "paceline"
    shutil.copytree(refusals.PACKAGE / "torch", copy / "torch")
    for path, text in texts.items():
        compile(text, path, "exec")  # Or the mutant would die of that.
        (copy / path.relative_to(refusals.PACKAGE)).write_text(text)
    paceline.__path__.insert(0, str(copy))


def _run(entry, texts):
    with tempfile.TemporaryDirectory() as name, open(os.devnull, "w") as nowhere:
        folder = Path(name)
        _use_patched_adapter(texts, folder)
        tempfile.tempdir = name  # A failure's logs go with the mutant's folder.
        with redirect_stdout(nowhere):
            return _run_test(entry["test"], folder) if "test" in entry else _run_program(entry)


def _run_test(test, folder):
    options = "-xq", "-pno:cacheprovider", f"--basetemp={folder / 'pytest'}"
    code = pytest.main([*options, str(HERE.parent / test)])
    assert code in (pytest.ExitCode.OK, pytest.ExitCode.TESTS_FAILED), code
    return Trial(code == pytest.ExitCode.TESTS_FAILED, test)


def _run_program(entry):
    from programs import command  # It imports the adapter.

    (verdict,) = command.verdicts_of(["plain", *shlex.split(entry["program"])])
    return Trial(not verdict.is_right, verdict.remark.strip().rpartition("\n")[2])


def _try(entry, texts):
    ((_, trial),) = outcomes(partial(_run, entry), [texts], 1)
    assert trial is not None, "its process died"
    return trial


def _judge_refusal(entry):
    removed = []
    while not (trial := _try(entry, refusals.without(removed))).has_failed:
        site = refusals.site_in(trial.remark)
        assert site, f"it passes without {', '.join(map(str, removed)) or 'any refusal'}"
        assert site.file.startswith("torch/"), f"the client stands behind it: {trial.remark}"
        removed.append(site)
    assert removed, f"it fails anyway: {trial.remark}"
    return removed, trial.remark


def _judge_mechanism(entry):
    edit = {"file": refusals.PACKAGE / entry["file"], "old": entry["old"], "new": entry["new"]}
    texts = Patch(entry["name"], [edit]).patched_files()
    if "program" in entry:  # The tests run in their own stage.
        control = _try(entry, {})
        assert not control.has_failed, f"it fails anyway: {control.remark}"
    trial = _try(entry, texts)
    assert trial.has_failed, "nothing notices"
    return [], trial.remark


def judge(entry, is_verbose):
    """Gives the refusals that it has removed, or None if the mutant was not noticed rightly."""
    try:
        removed, remark = _judge_mechanism(entry) if "old" in entry else _judge_refusal(entry)
    except Exception as error:
        print(f"WRONG {entry['name']}\n    {error}", flush=True)
        return None
    details = f"\n    {' '.join(map(str, removed))} {remark[:200]}" if is_verbose else ""
    print(f"ok    {entry['name']}{details}", flush=True)
    return removed


def _breaches():
    """Each is the program of a refusal. Only a child may import them, with the adapter."""

    def names(module):
        return sorted(importlib.import_module(module).BREACHES)

    ((_, found),) = outcomes(names, ["programs.breaches"], 1)
    return [
        {"name": f"a script that {it.replace('_', ' ')}", "program": f"breach={it}"} for it in found
    ]


def main(words):
    parser = argparse.ArgumentParser("python tests/python/programs mutants", description=__doc__)
    parser.add_argument("-j", "--jobs", type=int, default=1, help="mutants that run at once")
    parser.add_argument("--only", default="", help="run the mutants whose names hold this text")
    parser.add_argument("--verbose", action="store_true", help="show what each dies of")
    parser.add_argument("--untried", action="store_true", help="list the refusals of no mutant")
    options = parser.parse_args(words)
    listed = tomllib.loads((HERE / "mutants.toml").read_text())
    entries = [*listed["refusal"], *_breaches(), *listed["mechanism"]]
    entries = [it for it in entries if options.only in it["name"]]
    if not entries:
        sys.exit(f"no mutant's name holds '{options.only}'")
    results = list(outcomes(partial(judge, is_verbose=options.verbose), entries, options.jobs))
    if options.untried:
        tried = {site for _, removed in results for site in removed or ()}
        for site, text in (*refusals.sites_in("torch/state"), *refusals.sites_in("torch/loop")):
            if site not in tried:
                print("untried", site, text)
    wrong = [entry for entry, removed in results if removed is None]
    for entry in wrong:
        print("FAILED python tests/python/programs mutants --only", shlex.quote(entry["name"]))
    print(f"{len(entries)} mutants, {len(wrong)} wrong results")
    return bool(wrong)
