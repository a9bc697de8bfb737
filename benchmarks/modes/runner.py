"""Trains the frozen job once, on a local cluster of its own."""

import json
import re
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

TARGET_LOSS = 0.4925
JOB = "--synthetic 4194304 --workers 128 --batch 64 --curve 2"
SHARDS = 4

Result = dict[str, Any]


@dataclass(frozen=True)
class Setting:
    """One way to run the job."""

    name: str
    mode: str
    train_options: str = ""
    up_options: str = ""
    # Each is the share of the pass at which to switch, and the new mode.
    switches: tuple[tuple[float, str], ...] = ()
    slow_share: float = 0.05
    step_seconds: float = 0.25

    def file_name(self, seed: int) -> str:
        return re.sub(r"[^\w.]+", "-", f"{self.name} seed {seed}.json")


def run(program: Path, setting: Setting, seed: int) -> Result:
    """Returns the trainer's report, and how many rounds the job committed."""
    with tempfile.TemporaryDirectory() as folder:

        def command(words: str) -> list[str]:
            return [str(program), *words.split(), "--job", folder + "/job"]

        def ask(words: str) -> Result:
            answer: Result = json.loads(subprocess.check_output([*command(words), "--json"]))
            return answer

        try:
            ask(f"up --shards {SHARDS} --mode {setting.mode} {setting.up_options}")
            pace = f"--step-time {setting.step_seconds} --slow-share {setting.slow_share}"
            train = command(f"train {JOB} {pace} --seed {seed} {setting.train_options} --json")
            with open(folder + "/report", "w+") as report, open(folder + "/log", "w+") as log:
                trainer = subprocess.Popen(train, stdout=report, stderr=log)
                for share, mode in setting.switches:
                    while trainer.poll() is None and share_done(ask("status")) < share:
                        time.sleep(0.2)
                    ask(f"mode {mode}")
                if trainer.wait() != 0:
                    raise RuntimeError(f"{setting.name}: {Path(log.name).read_text()}")
                result: Result = json.loads(Path(report.name).read_text())
                return result | {"rounds": ask("status")["version"]}
        finally:
            subprocess.run(command("down"), stdout=subprocess.DEVNULL, check=True)


def share_done(status: Result) -> float:
    return max((float(p["saved"] / p["items"]) for p in status["passes"]), default=0.0)
