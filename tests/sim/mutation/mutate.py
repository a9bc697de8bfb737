#!/usr/bin/env python3
"""Removes the safeguards in mutants/ one at a time, and checks that a test notices each.

The checkout is never changed. A mutant is a test program linked with patched copies of a few
source files, which take the place of their originals in the libraries.

An edit's `old` must match its file, under src/, exactly once; spacing does not count. `target` is
the test program that must notice, by default sim_test, and `tests` picks among its tests.
"""

import argparse
import json
import os
import re
import shlex
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
SOURCES = HERE.parents[2] / "src"
TIMEOUT_SECONDS = 600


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
                sys.exit(f"'{self.name}': {edit['file']} has {found} places like: {edit['old']}")
            files[path] = edit["new"].join(pieces)
        return files


class Build:
    """A configured build folder, whose own commands compile and link the mutants."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        entries = json.loads((folder / "compile_commands.json").read_text())
        self.compile_commands = {Path(entry["file"]): entry["command"] for entry in entries}

    def output_of(self, *command: str | Path) -> str:
        return subprocess.check_output(command, cwd=self.folder, text=True)

    def compile(self, original: Path, text: str, scratch: Path) -> Path:
        source = scratch / original.name
        source.write_text(text)
        words = shlex.split(self.compile_commands[original])
        output = source.with_suffix(".o")
        self.output_of(*words[: words.index("-o")], "-w", "-O0", "-g0", "-o", output, "-c", source)
        return output

    def link(self, target: str, objects: list[Path], scratch: Path) -> Path:
        line = self.output_of("ninja", "-t", "commands", target).splitlines()[-1]
        words = shlex.split(next(part for part in line.split("&&") if " -o " in part))
        output = words.index("-o")
        program = scratch / target
        self.output_of(*words[:output], *objects, "-s", "-o", program, *words[output + 2 :])
        return program


def first_failure(build: Build, mutant: Mutant, seeds: int) -> str | None:
    """What caught the mutant, if anything did."""
    # A test of a real cluster looks for the `paceline` program in the folders above its own.
    with tempfile.TemporaryDirectory(dir=build.folder) as folder:
        scratch = Path(folder)
        objects = [build.compile(*file, scratch) for file in mutant.patched_files().items()]
        program = build.link(mutant.target, objects, scratch)
        # The stories go first, since they are quick and name the rule that broke.
        filters = (f"{mutant.tests}-Seeds*", "Seeds*")
        tries = [["--gtest_fail_fast", f"--gtest_filter={tests}"] for tests in filters]
        if seeds:
            tries = [["--seeds", str(seeds), "--threads", "1", "--max-failures", "1"]]
        for options in tries:
            run = subprocess.run(
                [program, *options], capture_output=True, text=True, timeout=TIMEOUT_SECONDS
            )
            if run.returncode != 0:
                return describe_failure(run)
    return None


def describe_failure(run: subprocess.CompletedProcess[str]) -> str:
    seed = re.findall(r"seed \d+ at [^\"\n]*", run.stdout)
    tests = re.findall(r"\[ RUN +\] (\S+)", run.stdout)
    failed = re.findall(r"\[  FAILED  \] ([^\s,]+)", run.stdout)
    return str((seed or failed or tests[-1:] or [f"exit status {run.returncode}"])[0])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=Path("build"))
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--only", default="", help="run the mutants whose names hold this text")
    parser.add_argument("--seeds", type=int, default=0, help="use no tests, only this many seeds")
    options = parser.parse_args()

    files = sorted((HERE / "mutants").glob("*.toml"))
    listed = [fields for file in files for fields in tomllib.loads(file.read_text())["mutant"]]
    mutants = [Mutant(**fields) for fields in listed if options.only in fields["name"]]
    if options.seeds:
        mutants = [mutant for mutant in mutants if mutant.target == Mutant.target]
    if not mutants:
        sys.exit(f"no mutant's name holds '{options.only}'")
    for mutant in mutants:
        mutant.patched_files()  # A stale patch fails the run at once.
        mutant.target = "simulate" if options.seeds else mutant.target
    build = Build(options.build.resolve())
    targets = sorted({mutant.target for mutant in mutants})
    build.output_of("ninja", f"-j{options.jobs}", *targets)

    # A test that fails anyway would seem to catch everything.
    suites = sorted({(mutant.target, mutant.tests) for mutant in mutants})
    controls = [Mutant(f"unchanged {target}", [], target, tests) for target, tests in suites]
    runs = controls + mutants
    wrong = 0
    with ThreadPoolExecutor(options.jobs) as pool:
        failures = pool.map(lambda mutant: first_failure(build, mutant, options.seeds), runs)
        for mutant, failure in zip(runs, failures, strict=True):
            expected = (failure is not None) == bool(mutant.edits)
            wrong += not expected
            print(f"{'ok   ' if expected else 'WRONG'} {mutant.name}: {failure or 'nothing fails'}")
    print(f"{len(mutants)} mutants, {wrong} wrong results")
    return 1 if wrong else 0


if __name__ == "__main__":
    sys.exit(main())
