"""`lr_scale` may give each table its own factor, and a job may have 4,096 tables. A push that names
more than 256 different factors is accepted by `push`, but the coordinator drops the worker's
connection at each beat that holds it. The step is never saved and the worker gets no error that
names the cause, so a loop over batches hangs for ever. With --control the 300 tables share 250
factors.
"""

import os
import threading
from pathlib import Path

from verdict import CONTROL, conclude


def main():
    import paceline

    tables, factors, result = 300, 250 if CONTROL else 300, []
    with paceline.local_cluster(1, mode="lockstep") as job:
        worker = paceline.connect(job, name="w")
        scales = {
            worker.dense(f"layer{i}", 1, optimizer=paceline.SGD(lr=1.0)): 0.99 ** (i % factors)
            for i in range(tables)
        }

        def train():
            try:
                for step, _ in worker.steps(range(3)):
                    step.push({table: [1.0] for table in scales}, lr_scale=scales)
                result.append("trained")
            except ValueError as refusal:
                result.append(f"refused: {refusal}")
            except Exception as error:
                result.append(f"failed: {error!r}")

        thread = threading.Thread(target=train, daemon=True)
        thread.start()
        thread.join(45)
        print(f"expected: 3 steps with {factors} factors are saved, or `push` raises ValueError")
        status, last = paceline.status(job), f"layer{tables - 1}"
        weight = paceline.observe(job).read({last: None}, timeout=20)[last].item()
        print(
            "seen:",
            result[0] if result else "the loop still hangs after 45 s",
            f"- {last} is {weight}",
        )
        print(
            "status:",
            status["waiting_for"],
            [(it["name"], it["state"]) for it in status["workers"]],
        )
        logs = os.path.join(job if os.path.isdir(job) else os.path.dirname(job), "logs")
        lines = [
            line
            for name in os.listdir(logs)
            for line in Path(os.path.join(logs, name)).read_text().splitlines(True)
            if "too many groups" in line
        ]
        print(len(lines), "log lines such as:", *lines[:1])
        if result and result[0].startswith("refused"):
            return 0
        if result == ["trained"]:
            return 0 if abs(weight + 3 * 0.99 ** ((tables - 1) % factors)) < 1e-5 else 1
        return 1 if lines else 2


if __name__ == "__main__":
    conclude(main)
