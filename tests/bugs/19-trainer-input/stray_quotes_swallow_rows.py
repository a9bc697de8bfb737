"""In a TSV file with no quoting, a search query that starts with a quote and a later one that ends
with an inch mark make one cell of all the rows between them. `train` leaves those rows out and
`predict` prints too few lines, both with exit code 0 and no warning. With --control the second
query has no inch mark, and the file is refused.
"""

import json
import random
import subprocess

from verdict import conclude, on_cluster

ROWS = 5000


def main(job, scratch, control):
    def run(*words):
        command = ["paceline", *words, str(path), "--job", job]
        done = subprocess.run(command, capture_output=True, text=True, timeout=100)
        assert done.returncode in (0, 2), done.stderr
        return done

    rng, path = random.Random(0), scratch / "clicks.tsv"
    queries = {1000: '"red shoes', 2500: "tv 55" if control else 'tv 55"'}
    with path.open("w") as file:
        print("label\tad\tquery\tcountry", file=file)
        for row in range(ROWS):
            query = queries.get(row, "shoes")
            print(f"{rng.randrange(2)}\tad{rng.randrange(20)}\t{query}\tUS", file=file)
    print(f"expected: {ROWS} examples and {ROWS} scores, or a refusal that names the line")
    trained = run("train", "--json", "--holdout", "0", "--batch", "64")
    if trained.returncode:
        print(f"seen: {trained.stderr.strip()}")
        return False
    examples, scores = json.loads(trained.stdout)["examples"], run("predict").stdout.split()
    warnings = trained.stderr.count("[warning]")
    print(f"seen: {examples} examples, {len(scores)} scores, {warnings} warnings")
    return (examples, len(scores)) != (ROWS, ROWS) and not warnings


if __name__ == "__main__":
    conclude(on_cluster, main)
