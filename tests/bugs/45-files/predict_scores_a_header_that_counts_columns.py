"""A model's data had no header, and `predict` scores the header f1,f2. Each score is a line late.
The control has no header.

Promise: docs/training.md: a file that could be read in two ways stops the run
"""

import subprocess

import verdict


def main(job, folder, control):
    def run(command, lines, may_refuse=False):
        (folder / "data.csv").write_text("\n".join(lines) + "\n")
        words = f"paceline {command} {folder}/data.csv --job {job}".split()
        done = subprocess.run(words, stdout=subprocess.PIPE, text=True)
        verdict.need(done.returncode in (0, 2 * may_refuse), command)
        return None if done.returncode else done.stdout.split()

    features = [f"u{row % 60},s{row % 7}" for row in range(3000)]
    rows = [f"{int(row % 3 == 0)},{cells}" for row, cells in enumerate(features)]
    run("train --workers 1 --batch 30 --holdout 0 --columns click,user,site", rows)
    predict = "predict --columns user,site" if control else "predict"
    scores = run(predict, ([] if control else ["f1,f2"]) + features[:60], not control)
    print("scores for 60 rows:", scores and len(scores))
    return scores is not None and len(scores) != 60


verdict.conclude(verdict.on_patient_cluster, main)
