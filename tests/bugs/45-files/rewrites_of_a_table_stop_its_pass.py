"""Once rewrites of a Delta table have written 30,000 to 40,000 files in all, every loop raises, and
appends are not trained.

One overwrite of 45,000 files does it here. A nightly MERGE of 1,000 files would do it in five
weeks. The error is "would have 1024 parts, whose list is over the limit of 15 MB: give it fewer at
a time, or begin another pass", and another pass would train the whole table again. It does not
mention `retire`. With --control the overwrite has 4,500.

Kind: crash
Needs: plain use (a large table, or a long life, with nobody retiring what is set aside)
Promise: D37 (docs/data-sources.md): skip_changes=True passes over such a commit. D15
  (docs/data.md): "A bad file never stops the others." D25: "A job remembers about 350,000 paths of
  one pass."
Cause: Judge::TakeLogged (src/core/protocol/ledger/file_rules.cc) keeps a whole Part for each
  set-aside file, TrimNamedFiles (named_files.cc) never drops those, and CheckReadings refuses each
  advance once the pass has 15 MB.
"""

import contextlib
import io
import uuid

import pyarrow as pa
from deltalake import DeltaTable, write_deltalake
from deltalake.transaction import AddAction

import paceline

from skips import skipping
from verdict import conclude, need, on_cluster


def main(job, scratch, control):
    def train():
        with paceline.connect(job) as worker, contextlib.redirect_stderr(io.StringIO()):
            try:
                return sum(
                    len(b)
                    for _, b in skipping(
                        worker.steps(paceline.TablePass("clicks", scratch, 64, skip_changes=True))
                    )
                )
            except paceline.InvalidArgument as error:
                print("raised:", error)
                return 0

    write_deltalake(scratch, first := pa.table({"id": [0]}))
    need(train() == 1, "the first loop")
    data = next(scratch.glob("*.parquet")).read_bytes()
    names = [
        f"part-{n:05}-{uuid.uuid4()}-c000.snappy.parquet" for n in range(4500 if control else 45000)
    ]
    for name in names:
        (scratch / name).write_bytes(data)
    adds = [AddAction(name, len(data), {}, 1, True, '{"numRecords":1}') for name in names]
    DeltaTable(scratch).create_write_transaction(adds, "overwrite", first.schema)
    write_deltalake(scratch, pa.table({"id": range(1, 501)}), mode="append")
    trained = [train(), train()]
    print(f"expected: the append's 500 rows are trained\nseen: {trained} rows in two loops")
    return sum(trained) != 500


if __name__ == "__main__":
    conclude(on_cluster, main)
