"""`predict` refuses a table in which just one row's label is a word, such as "pending".

--control has two such rows, which are scored.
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

    write("train.csv", [HEADER, *rows(1)])
    new = rows(2, 50)
    for at in [48, 49] if control else [49]:
        new[at] = "pending" + new[at][1:]
    write("new.csv", [HEADER, *new])
    verdict.need(run("train", "train.csv").returncode == 0, "train")
    return len(run("predict", "new.csv").stdout.split()) != 50


verdict.conclude(verdict.on_cluster, main)
