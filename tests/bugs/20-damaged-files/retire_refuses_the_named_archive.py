"""`retire` refuses the very file that the worker named as set aside.

An edited file is set aside, and then compressed. The worker says that it goes on without
a.csv.gz, but the job says that it has set aside no such file. In the control it is not compressed.
"""

import gzip
import io
import re
from contextlib import redirect_stderr

import paceline

import verdict
from counted_rows import is_broken, put, text, train


def main(job, folder, control):
    path = folder / "a.csv"
    for ids in range(3000), [i for i in range(3000) if i != 1500]:
        put(path, text(ids))
        train(job, folder)
    if not control:
        put(folder / "a.csv.gz", gzip.compress(path.read_bytes()))
        path.unlink()
    else:
        path.touch()
    with redirect_stderr(io.StringIO()) as said:
        train(job, folder)
    name = re.search(r"goes on without ([^ ,]+)", said.getvalue())[1]
    try:
        paceline.retire("clicks", name, job=job)
    except ValueError as error:
        print(error)
        return True
    return is_broken(job, 3000)


verdict.conclude(verdict.on_cluster, main)
