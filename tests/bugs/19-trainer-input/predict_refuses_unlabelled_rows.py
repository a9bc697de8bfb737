"""`predict` refuses rows with no label that can be read in one way only: texts of several lines,
like those that were trained, and a few weighted rows. With --control they have their labels.
"""

import subprocess

from verdict import conclude, on_cluster


def main(job, scratch, control):
    def run(command, model, lines, *options):
        (path := scratch / f"{command}-{model}.csv").write_text("\n".join(lines) + "\n")
        words = ["paceline", command, str(path), "--job", job, "--model", model, *options]
        return subprocess.run(words, capture_output=True, text=True, timeout=200)

    texts = ["label,text", *(f'{row % 2},"dear\nuser {row % 6}"' for row in range(200))]
    weighted = [f"{row % 2},ad{row % 6},site{row % 5},{row % 3 + 1}" for row in range(200)]
    assert run("train", "texts", texts).returncode == 0
    named = "--columns=label,ad,site,weight"
    assert run("train", "weighted", weighted, named, "--weight", "3").returncode == 0
    scores = []
    for model, lines, options in ("texts", texts[:3], []), ("weighted", weighted[:2], [named]):
        short = [x.split(",", 1)[1] for x in lines], *(x.replace("label,", "") for x in options)
        done = run("predict", model, *((lines, *options) if control else short))
        print(f"expected: 2 scores\nseen: {done.stdout.split()} {done.stderr.strip()}")
        scores.append(len(done.stdout.split()) == 2 and done.stdout)
        scores.append(done.stdout == run("predict", model, lines, *options).stdout)
    return not all(scores)


if __name__ == "__main__":
    conclude(on_cluster, main)
