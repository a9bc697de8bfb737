"""With no header, a kept `--ignore 1` silently drops the feature that has moved into that place.

Day 1 has a row id in column 1, and day 2's export has left it out. --control keeps the id.
"""

import random
import subprocess

import verdict

COLUMNS = "label,id,ad,site,hour"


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

    def with_ids(lines):
        return [line.replace(",", f",id{i},", 1) for i, line in enumerate(lines)]

    write("day1.csv", with_ids(rows(1)))
    write("day2.csv", with_ids(rows(2, 2000)) if control else rows(2, 2000))
    first = run("train", "day1.csv", "--ignore", "1", "--columns", COLUMNS)
    verdict.need(first.returncode == 0, "day 1")
    columns = COLUMNS if control else COLUMNS.replace("id,", "")
    second = run("train", "day2.csv", "--columns", columns, *["--ignore=id"] * control)
    verdict.need(second.returncode == 0, "day 2")
    auc = float(second.stdout.split()[-1])
    print("auc", auc)
    return auc < 0.7


verdict.conclude(verdict.on_cluster, main)
