"""If the first line of an unlabelled Vowpal Wabbit file has no
features, `predict` skips it with no word, so every score is one line off. With --control that line
is the second.
"""

import subprocess

from verdict import conclude, on_cluster


def main(job, scratch, control):
    def run(command, name, lines):
        (scratch / name).write_text("".join(line + "\n" for line in lines))
        words = ["paceline", command, str(scratch / name), "--job", job]
        return subprocess.run(words, capture_output=True, text=True, timeout=100)

    lines = [f"{row % 2} | ad{row % 2} site{row % 7}" for row in range(500)]
    assert run("train", "day1.vw", lines).returncode == 0
    rows = ["| ad0 site1", "| ad1 site2"]
    rows.insert(int(control), "|")
    done = run("predict", "day2.vw", rows)
    assert done.returncode in (0, 2), done.stderr
    print(f"expected: 3 scores for {rows}, or a refusal")
    print(f"seen: exit code {done.returncode}, {done.stdout.split()}, errors {done.stderr!r}")
    return done.returncode == 0 and len(done.stdout.split()) != 3


if __name__ == "__main__":
    conclude(on_cluster, main)
