"""The same command on the same file trains it twice, once a later run has given a column option.

--control gives the later run no option.
"""

import random
import subprocess

import verdict

HEADER = "label,ad,site,hour"


def rows(seed, count=600):
    draw = random.Random(seed)
    ads = [draw.randrange(8) for _ in range(count)]
    return [
        f"{int(draw.random() < (0.9 if ad < 4 else 0.1))},ad{ad},s{draw.randrange(5)},"
        f"{draw.randrange(24)}"
        for ad in ads
    ]


def main(job, folder, control):
    def write(name, lines):
        (folder / name).write_text("".join(f"{line}\n" for line in lines))

    def run(*words):
        more = ["--workers", "1"] if words[0] == "train" else []
        command = ["paceline", *words, *more, "--job", str(job)]
        done = subprocess.run(command, cwd=folder, capture_output=True, text=True, check=False)
        print(*words, "->", done.returncode, done.stdout[:60].split("\n")[0], done.stderr[-200:])
        return done

    write("day1.csv", [HEADER, *rows(1)])
    write("day2.csv", [HEADER, *rows(2)])
    verdict.need(run("train", "day1.csv").returncode == 0, "day 1")
    option = [] if control else ["--ignore", "hour"]
    verdict.need(run("train", "day2.csv", *option).returncode == 0, "day 2")
    again = run("train", "day1.csv")
    return again.returncode == 0 and not again.stdout.startswith("trained   0 ")


verdict.conclude(verdict.on_cluster, main)
