#!/usr/bin/env python3
"""Removes the safeguards in mutants/ one at a time, and checks that a test notices each.

The checkout is never changed. A mutant is a test program linked with patched copies of a few
source files, which take the place of their originals in the libraries.

An edit's `old` must match its file, under src/, exactly once; spacing does not count. `target` is
the test program that must notice, by default sim_test, and `tests` picks among its tests.

killers.json has the test that last noticed each mutant, which is tried first. It only saves time.
"""

import argparse
import hashlib
import json
import os
import re
import shlex
import shutil
import subprocess
import sys
import tomllib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from typing import NamedTuple

HERE = Path(__file__).resolve().parent
SOURCES = HERE.parents[2] / "src"
KILLERS = HERE / "killers.json"
TIMEOUT_SECONDS = 600

Options = tuple[str, ...]


class StaleEdit(Exception):
    """The source no longer has exactly one place for an edit."""


@dataclass
class Mutant:
    name: str
    edits: list[dict[str, str]]
    target: str = "sim_test"
    tests: str = "*"

    def patched_files(self) -> dict[Path, str]:
        """Each edit must match exactly once, however the code is wrapped."""
        files: dict[Path, str] = {}
        for edit in self.edits:
            path = SOURCES / edit["file"]
            pattern = r"\s+".join(map(re.escape, edit["old"].split()))
            pieces = re.split(pattern, files.get(path) or path.read_text())
            if len(pieces) != 2:
                found = len(pieces) - 1
                raise StaleEdit(f"{edit['file']} has {found} places like: {edit['old']}")
            files[path] = edit["new"].join(pieces)
        return files


def stale_among(mutants: list[Mutant]) -> Iterator[str]:
    for mutant in mutants:
        try:
            mutant.patched_files()
        except (StaleEdit, FileNotFoundError) as error:
            yield f"STALE {mutant.name}: {error}"


class Build:
    """A configured build folder, whose own commands compile and link the mutants."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        entries = json.loads((folder / "compile_commands.json").read_text())
        self.compile_commands = {Path(entry["file"]): entry["command"] for entry in entries}

    def run(self, *command: str | Path) -> str:
        """Nothing times a build, so it takes only idle cores."""
        return subprocess.check_output(
            ["chrt", "--idle", "0", *command], cwd=self.folder, text=True
        )

    def compile(self, original: Path, text: str, scratch: Path) -> Path:
        source = scratch / original.name
        source.write_text(text)
        words = shlex.split(self.compile_commands[original])
        output = source.with_suffix(".o")
        compiler = words[: words.index("-o")]
        self.run("ccache", *compiler, "-w", "-O0", "-g0", "-o", output, "-c", source)
        return output

    @cache  # noqa: B019  There is one Build.
    def link_command(self, target: str) -> list[str]:
        line = self.run("ninja", "-t", "commands", target).splitlines()[-1]
        return shlex.split(next(part for part in line.split("&&") if " -o " in part))

    @contextmanager
    def program(self, mutant: Mutant) -> Iterator[Path]:
        # A test of a real cluster looks for the `paceline` program in the folders above its own.
        # The name is the same in each run, so that ccache knows the patched files again.
        scratch = self.folder / f"mutant-{hashlib.sha256(mutant.name.encode()).hexdigest()[:16]}"
        scratch.mkdir(exist_ok=True)
        try:
            objects = [self.compile(*file, scratch) for file in mutant.patched_files().items()]
            words = self.link_command(mutant.target)
            output, program = words.index("-o"), scratch / mutant.target
            self.run(*words[:output], *objects, "-s", "-o", program, *words[output + 2 :])
            yield program
        finally:
            shutil.rmtree(scratch)


class Failure(NamedTuple):
    options: Options  # Of the test program.
    what: str


def tries(mutant: Mutant, killer: str | None, seeds: int) -> list[Options]:
    if seeds:
        return [("--seeds", str(seeds), "--threads", "1", "--max-failures", "1")]
    # The stories go before the search, since they are quick and name the rule that broke.
    filters = killer, f"{mutant.tests}-Seeds*", "Seeds*"
    return [("--gtest_fail_fast", f"--gtest_filter={tests}") for tests in filters if tests]


def first_failure(program: Path, tries: list[Options]) -> Failure | None:
    for options in tries:
        run = subprocess.run(
            [program, *options], capture_output=True, text=True, timeout=TIMEOUT_SECONDS
        )
        if run.returncode != 0:
            # If the last test fails by itself too, only that one has to pass with no patch.
            if last := re.findall(r"\[ RUN +\] (\S+)", run.stdout)[-1:]:
                alone = ("--gtest_fail_fast", f"--gtest_filter={last[0]}")
                if alone != options and (failure := first_failure(program, [alone])):
                    return failure
            return Failure(options, describe_failure(run))
    return None


def describe_failure(run: subprocess.CompletedProcess[str]) -> str:
    """The test that failed or crashed, or else the seed."""
    failed = re.findall(r"\[  FAILED  \] ([^\s,]+)", run.stdout)
    tests = re.findall(r"\[ RUN +\] (\S+)", run.stdout)
    seed = re.findall(r"seed \d+ at [^\"\n]*", run.stdout)
    return str((failed or tests[-1:] or seed or [f"exit status {run.returncode}"])[0])


def failure_of(build: Build, mutant: Mutant, killer: str | None, seeds: int) -> Failure | None:
    with build.program(mutant) as program:
        return first_failure(program, tries(mutant, killer, seeds))


def false_alarms(build: Build, target: str, runs: set[Options], jobs: int) -> set[Options]:
    """The runs that fail with no patch too, and so would seem to catch everything."""
    unchanged = Mutant(f"unchanged {target}", [], target)
    with build.program(unchanged) as program, ThreadPoolExecutor(jobs) as pool:
        failures = pool.map(lambda options: first_failure(program, [options]), runs)
        return {failure.options for failure in failures if failure}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=Path("build"))
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--only", default="", help="run the mutants whose names hold this text")
    how = parser.add_mutually_exclusive_group()
    how.add_argument("--seeds", type=int, default=0, help="use no tests, only this many seeds")
    how.add_argument("--record", action="store_true", help="bring killers.json up to date")
    how.add_argument("--check", action="store_true", help="only see that each patch still applies")
    options = parser.parse_args()

    files = sorted((HERE / "mutants").glob("*.toml"))
    listed = [fields for file in files for fields in tomllib.loads(file.read_text())["mutant"]]
    mutants = [Mutant(**fields) for fields in listed if options.only in fields["name"]]
    if options.seeds:
        mutants = [mutant for mutant in mutants if mutant.target == Mutant.target]
    if not mutants:
        sys.exit(f"no mutant's name holds '{options.only}'")
    if stale := list(stale_among(mutants)):
        sys.exit("\n".join(stale))
    if options.check:
        print(f"{len(mutants)} mutants apply")
        return 0
    for mutant in mutants:
        mutant.target = "simulate" if options.seeds else mutant.target
    build = Build(options.build.resolve())
    targets = sorted({mutant.target for mutant in mutants})
    build.run("ninja", f"-j{options.jobs}", *targets)

    killers = json.loads(KILLERS.read_text())
    with ThreadPoolExecutor(options.jobs) as pool:
        failures = list(
            pool.map(lambda it: failure_of(build, it, killers.get(it.name), options.seeds), mutants)
        )
    results = list(zip(mutants, failures, strict=True))
    alarms = {}
    for target in targets:
        runs = {failure.options for it, failure in results if failure and it.target == target}
        alarms[target] = false_alarms(build, target, runs, options.jobs)

    wrong = 0
    for mutant, failure in results:
        if failure is None:
            print(f"WRONG {mutant.name}: nothing fails")
            wrong += 1
        elif failure.options in alarms[mutant.target]:
            print(f"WRONG {mutant.name}: {' '.join(failure.options)} fails with no patch too")
            wrong += 1
        else:
            print(f"ok    {mutant.name}: {failure.what}")
            killers[mutant.name] = failure.what
    if options.record:
        kept = {it["name"]: killers[it["name"]] for it in listed if it["name"] in killers}
        KILLERS.write_text(json.dumps(kept, indent=2, sort_keys=True) + "\n")
    print(f"{len(mutants)} mutants, {wrong} wrong results")
    return 1 if wrong else 0


if __name__ == "__main__":
    sys.exit(main())
