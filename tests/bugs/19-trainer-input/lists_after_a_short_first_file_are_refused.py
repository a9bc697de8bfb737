"""`train` refuses a column of lists because a short first file had only pairs, such as 3,17.

It does so even if both files are given to one command, for a new model. In the control the long
file comes first.
"""

import random
import subprocess

import verdict


def cli(job, folder, line):
    command = f"paceline {line} --job {job}"
    done = subprocess.run(command, shell=True, cwd=folder, capture_output=True, text=True)
    print(line, "->", done.returncode, done.stderr.splitlines()[-1] if done.returncode else "")
    return done.returncode


def write(path, rows, sizes):
    draw, lines = random.Random(rows), ["click\tsite\ttags\n"]
    for _ in range(rows):
        tags = ",".join(map(str, draw.sample(range(1, 19), draw.choice(sizes))))
        lines.append(f"{draw.randrange(2)}\ts{draw.randrange(30)}\t{tags}\n")
    path.write_text("".join(lines))


def main(job, folder, control):
    write(folder / "short.tsv", 100, [1, 2])
    write(folder / "long.tsv", 6000, [1, 2, 2, 3])
    files = "long.tsv short.tsv" if control else "short.tsv long.tsv"
    return cli(job, folder, f"train --workers 1 {files}") != 0


verdict.conclude(verdict.on_cluster, main)
