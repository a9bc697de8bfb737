"""Release 0.7.0 had trained part of what was appended to a log. After the upgrade the log is set
aside, so the rest is never trained. The control has half-trained files that never grew.

Promise: docs/storage.md (Versions): what an earlier release stored goes on
"""

import json
import os
import subprocess
import sys
from pathlib import Path

import paceline

import verdict

FORMATS = Path(__file__).parents[2] / "formats"
sys.path.append(str(FORMATS))

from record_passes import train  # noqa: E402


def main(job, folder, control):
    name, rows = ("text-half", 1200) if control else ("log", 400)
    os.chdir(folder)
    subprocess.run(["tar", "-xf", FORMATS / "passes-0.7.0.tar.xz"], check=True)
    paceline.restore("checkpoint", job)
    trained = json.loads(Path("expected.json").read_text())["trained"][name] + train(job, name)
    print(f"{len(trained)} of {rows} rows are trained")
    return sorted(trained) != list(range(rows))


verdict.conclude(verdict.on_patient_cluster, main)
