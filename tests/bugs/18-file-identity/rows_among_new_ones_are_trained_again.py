"""Each day's export has the rows of the day before, and new ones. The old ones are trained again.
Setting the file aside would be fine. With --control it has only the new rows.
"""

# Open: rows are trained twice, which the contract for files leaves out.

import paceline

from verdict import conclude, on_cluster


def main(job, scratch, control):
    seen = []
    for day in 1, 2:
        rows = range(100 * day - 100 if control else 0, 100 * day)
        (scratch / f"day{day}.csv").write_text("".join(f"{row}\n" for row in reversed(rows)))
        with paceline.connect(job) as worker:
            for step, lines in worker.steps(paceline.FilePass("p", scratch, 64)):
                seen.extend(map(int, lines))
                step.push()
    print(f"expected: each line once\nseen: {len(set(seen))} lines, {len(seen)} times in all")
    is_named = "day2.csv" in "".join(paceline.status(job)["warnings"])
    return sorted(seen) != list(range(100 if is_named else 200))


if __name__ == "__main__":
    conclude(on_cluster, main)
