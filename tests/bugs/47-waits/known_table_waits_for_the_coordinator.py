"""table(), and declaring a table again, raise with timeout=0 and wait while the job is down.

With --control the job stays up, and each call has time.

Kind: needless error, and hang
Needs: plain use
Promise: docs/python.md: "Declaring a table again is harmless"
"""

import subprocess

import paceline

import verdict


def main(job, _, control):
    worker, observer = paceline.connect(job), paceline.observe(job)
    table = worker.dense("t", 1, values=[1])
    observer.table("t")

    def answers(timeout):
        again = worker.dense("t", 1, values=[1], timeout=timeout)
        return {again, worker.table("t", timeout=timeout), observer.table("t", timeout=timeout)}

    try:
        found = answers(30 if control else 0)
        if not control:
            subprocess.run(["paceline", "down", "--job", job], check=True)
        return found | answers(30) != {table}
    except paceline.Unavailable as error:
        print(error)
        return True


verdict.conclude(verdict.on_patient_cluster, main)
