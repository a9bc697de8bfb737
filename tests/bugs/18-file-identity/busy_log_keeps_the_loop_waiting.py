"""A pass with the default `wait=0` never ends over a live log that gets a line every 0.2 s, and
trains none of it: it waits for the file, as it does for an export that is still being written.
With --control a line comes every 3 s.
"""

# Open: expected to fail.

import threading
import time

import paceline

from verdict import conclude, on_cluster

PATIENCE = 20


def main(job, scratch, control):
    trained = []

    def write():
        while True:
            with (scratch / "clicks.log").open("a") as file:
                file.write("1,some,fields\n")
            time.sleep(3 if control else 0.2)

    def train():
        with paceline.connect(job) as worker:
            for step, lines in worker.steps(paceline.FilePass("clicks", scratch, batch=64)):
                trained.extend(lines)
                step.push()

    (scratch / "clicks.log").write_text("1,some,fields\n" * 1000)
    threading.Thread(target=write, daemon=True).start()
    (trainer := threading.Thread(target=train, daemon=True)).start()
    trainer.join(PATIENCE)
    print("expected: the 1000 lines that were there are trained, and the loop ends")
    print(f"seen: {len(trained)} lines trained; still waiting: {trainer.is_alive()}")
    return trainer.is_alive() or len(trained) < 1000


if __name__ == "__main__":
    conclude(on_cluster, main)
