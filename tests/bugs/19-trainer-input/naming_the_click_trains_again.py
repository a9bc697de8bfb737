"""A file is trained, and `train` says which label counts as a click. Run again with --positive for
that very label, it trains every example a second time. With --control the option is left out.
"""

import json
import subprocess

from verdict import conclude, on_cluster


def main(job, scratch, control):
    path = scratch / "mail.csv"
    rows = (f"{('ham', 'spam')[row % 2]},word{row % 6}\n" for row in range(500))
    path.write_text("label,word\n" + "".join(rows))

    def train(*options):
        command = ["paceline", "train", str(path), "--job", job, "--json", *options]
        report = json.loads(subprocess.check_output(command, timeout=200))
        return report["examples"], report["auc"] > 0.9

    seen = [train(), train() if control else train("--positive", "spam"), train()]
    print(f"expected: 400, 0 and 0 examples, and a good AUC\nseen: {seen}")
    return seen != [(400, True), (0, True), (0, True)]


if __name__ == "__main__":
    conclude(on_cluster, main)
