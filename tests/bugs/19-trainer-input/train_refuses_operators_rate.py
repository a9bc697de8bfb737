"""docs/cli.md says that after `paceline lr`, "a restarted script may name the old rate or the new".
`paceline train --lr NEW` is now refused, and told to run `paceline lr`, which was done. Release
0.3.0 accepts it. With --control it names the old rate.
"""

import subprocess

from verdict import conclude, need, on_cluster


def main(job, scratch, control):
    def cli(*words):
        done = subprocess.run(["paceline", *words, "--job", job], capture_output=True, text=True)
        print("$ paceline", *words, "->", done.returncode, done.stderr.strip()[-200:])
        return done.returncode

    train = ["train", "--synthetic", "5000", "--workers", "2"]
    need(cli(*train, "--lr", "0.05") == 0 and cli("lr", "0.01") == 0, "the first run")
    return cli(*train, "--epochs", "2", "--lr", "0.05" if control else "0.01") != 0


if __name__ == "__main__":
    conclude(on_cluster, main)
