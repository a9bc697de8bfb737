"""A CSV file with no header, the label first and a time second is taken for libffm and refused with
"expected field:index:value", also with `--label 0`. With --control the time is the third column.
"""

import subprocess

from clicks import numbered

from verdict import conclude, on_cluster


def main(job, scratch, control):
    with (path := scratch / "clicks.csv").open("w") as file:
        for row in range(500):
            time, ad = f"2027-01-07T{row % 24:02}:00:00", f"ad{row % 7}"
            print(row % 2, *([ad, time] if control else [time, ad]), sep=",", file=file)
    command = ["paceline", "train", str(path), "--job", job, *numbered(3)]
    done = subprocess.run(command, capture_output=True, text=True, timeout=100)
    assert done.returncode in (0, 2), done.stderr
    print(f"expected: a table with lines like {path.read_text().splitlines()[0]!r} is trained")
    print(
        f"seen: exit code {done.returncode}, "
        f"{done.stderr.strip() if done.returncode else 'trained'}"
    )
    return done.returncode != 0


if __name__ == "__main__":
    conclude(on_cluster, main)
