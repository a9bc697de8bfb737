"""`predict` takes a row for a header if its ticked boxes hold their columns' names, as in a survey.

--control writes "yes" for a tick.
"""

import random
import subprocess

import verdict


def main(job, folder, control):
    def write(name, lines):
        (folder / name).write_text("".join(f"{line}\n" for line in lines))

    def run(*words):
        more = ["--workers", "1"] if words[0] == "train" else []
        command = ["paceline", *words, *more, "--job", str(job)]
        done = subprocess.run(command, cwd=folder, capture_output=True, text=True, check=False)
        print(*words, "->", done.returncode, done.stdout[:60].split("\n")[0], done.stderr[-200:])
        return done

    draw = random.Random(1)
    names = ["sports", "news", "music", "travel"]
    ticks = [draw.sample(names, draw.randrange(1, 4)) for _ in range(300)]
    rows = [
        ",".join(("yes" if control else name) if name in ticked else "" for name in names)
        for ticked in ticks
    ]
    header = ",".join(names)
    write("train.csv", [f"{header},label", *(f"{row},{draw.randrange(2)}" for row in rows)])
    write("new.csv", [header, *rows])
    verdict.need(run("train", "train.csv").returncode == 0, "train")
    return len(run("predict", "new.csv").stdout.split()) != len(rows)


verdict.conclude(verdict.on_cluster, main)
