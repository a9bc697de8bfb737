"""The manual says "Refused if the model's rows were dropped". If a run is interrupted and the
model's tables are dropped in order to start over, `train` is not refused. It trains the new model
on only the examples that the first run had not saved, and exits with 0. With --control the first
run is whole.
"""

import json
import signal
import subprocess
import time

import paceline

from verdict import conclude, on_cluster

ROWS = 20_000


def main(job, scratch, control):
    path = scratch / "clicks.csv"
    path.write_text("label,user\n" + "".join(f"{row % 2},u{row}\n" for row in range(ROWS)))
    command = ["paceline", "train", str(path), "--job", job, "--holdout", "0", "--batch", "50"]
    # Over a minute, so that it is interrupted in time on a busy machine too.
    pace = [] if control else ["--step-time", "0.7"]
    signal.signal(signal.SIGINT, signal.default_int_handler)  # A background job ignores it.
    first = subprocess.Popen([*command, *pace], stdout=subprocess.DEVNULL)
    try:
        while not control and paceline.status(job)["examples"] < ROWS // 10:
            assert first.poll() is None
        if not control:
            first.send_signal(signal.SIGINT)
        assert (first.wait(60) == 0) == control
    finally:
        first.kill()
    time.sleep(1)
    for table in paceline.list_tables(job):
        paceline.drop_table(table["name"], job)
    again = subprocess.run([*command, "--json"], capture_output=True, text=True, timeout=100)
    print(f"expected: a refusal, or a model that is trained on all {ROWS} examples")
    if again.returncode == 2:
        print(f"seen: {again.stderr.splitlines()[-1]}")
        return False
    assert again.returncode == 0, again.stderr
    rows = {table["name"]: table["rows"] for table in paceline.list_tables(job)}["click.rows"]
    examples = json.loads(again.stdout)["examples"]
    print(f"seen: exit code 0, {examples} examples trained, rows for {rows} of {ROWS} users")
    return rows != ROWS


if __name__ == "__main__":
    conclude(on_cluster, main)
