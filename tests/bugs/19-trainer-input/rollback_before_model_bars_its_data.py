"""A job is rolled back, under `train`, to a checkpoint from before the model was made.

The run dies with "unknown table". It has first opened its pass again under the undone model's
number, so the same command is refused from then on: "was trained on these examples", though the job
has none of them. In the control the run is killed before the rollback.
"""

import json
import os
import random
import signal
import subprocess
import time

import verdict

ROWS = 20_000


def main(job, folder, control):
    def start(line):
        command = ["paceline", *line.split(), "--job", str(job)]
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        return subprocess.Popen(command, cwd=folder, text=True, start_new_session=True, **pipes)

    def run(line):
        output, errors = (process := start(line)).communicate()
        verdict.need(process.returncode == 0, f"{line}: {errors}")
        return output

    def succeeds(what, process):
        errors = process.communicate()[1]
        print(f"{what} exits with {process.returncode}:", errors.strip().split("\n")[-1])
        return process.returncode == 0

    def examples():
        return json.loads(run("status --json"))["examples"]

    draw = random.Random(0)
    rows = (f"{draw.randrange(2)},ad{draw.randrange(8)}\n" for _ in range(ROWS))
    (folder / "day.csv").write_text("click,ad\n" + "".join(rows))
    train = "train day.csv --holdout 0"
    run(f"{train} --batch 1000 --model earlier")
    run("checkpoint saved")
    first = start(train)
    while examples() == ROWS:
        time.sleep(0.05)
    if control:
        os.killpg(first.pid, signal.SIGKILL)
    run("restore saved --replace")
    went_on = control or succeeds("the run that was rolled back", first)
    again = succeeds("the same command again", start(f"{train} --batch 1000"))
    print("the model has been trained on", examples() - ROWS, "examples of", ROWS)
    return not (went_on and again and examples() == 2 * ROWS)


verdict.conclude(verdict.on_cluster, main)
