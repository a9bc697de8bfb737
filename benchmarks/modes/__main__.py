"""Races the modes to the loss target, prints a table, and draws loss against time.

Each run keeps its report in the folder, and runs that have one are not repeated.
"""

import argparse
import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from runner import Result, Setting, run
from suites import SUITES


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--suite", choices=SUITES, default="headline")
    parser.add_argument("--seeds", type=int, default=5)
    parser.add_argument("--only-seed", type=int, help="to share a suite among machines; no table")
    parser.add_argument("--parallel", type=int, default=1, help="give each run 4 cores")
    parser.add_argument("--program", type=Path, default=Path("build/paceline"))
    args = parser.parse_args()
    args.folder.mkdir(parents=True, exist_ok=True)

    def result_of(setting: Setting, seed: int) -> Result:
        path = args.folder / setting.file_name(seed)
        if not path.exists():
            print(f"running {setting.name}, seed {seed}", flush=True)
            path.write_text(json.dumps(run(args.program, setting, seed)))
        result: Result = json.loads(path.read_text())
        return result

    seeds = range(args.seeds) if args.only_seed is None else [args.only_seed]
    with ThreadPoolExecutor(args.parallel) as pool:
        started = {
            setting.name: pool.map(result_of, [setting] * len(seeds), seeds)
            for setting in SUITES[args.suite]
        }
        results = {name: list(runs) for name, runs in started.items()}
    if args.only_seed is None:
        import report  # Only the machine that draws needs matplotlib.

        print(report.table(results))
        report.draw(results, args.folder / f"{args.suite}.svg")


if __name__ == "__main__":
    main()
