"""`predict` refuses a whole file whose first row has a new user and a new item.

The ids are hashes, as in many logs, and nothing has a header. One id of the second row happens to
have only digits. In the control the first two rows change places.
"""

import random
import subprocess

import verdict


def cli(job, folder, line):
    command = f"paceline {line} --job {job}"
    done = subprocess.run(command, shell=True, cwd=folder, capture_output=True, text=True)
    print(line, "->", done.returncode, done.stderr.splitlines()[-1] if done.returncode else "")
    return done.returncode


def hashed(number):
    return f"{number * 2654435761 % 2**32:08x}"


def main(job, folder, control):
    draw = random.Random(1)
    pairs = [(draw.randrange(1, 500), draw.randrange(500, 900)) for _ in range(4000)]
    rows = [f"{hashed(user)},{hashed(item)}\n" for user, item in pairs]
    (folder / "day1.csv").write_text("".join(f"{draw.randrange(2)},{row}" for row in rows))
    train = "train --workers 1 day1.csv --columns click,user,item"
    verdict.need(cli(job, folder, train) == 0, "training fails")
    first = ["9fa3c2bd,77c0ffee\n", next(row for row in rows if row[:8].isdigit())]
    (folder / "new.csv").write_text("".join([*(first[::-1] if control else first), *rows[:50]]))
    return cli(job, folder, "predict new.csv --columns user,item") != 0


verdict.conclude(verdict.on_cluster, main)
