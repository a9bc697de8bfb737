"""A pass uses a Delta table's log only to filter the files that it finds by their paths. So a file
of the log that is missing is passed over in silence, a partition that only the log names is lost,
and through a link to a partition, files that were never committed are trained.
A Delta table is read by its log. A bad file is named."""

import contextlib
import io
import json
import tempfile
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

import paceline

from verdict import CONTROL, conclude


def trained(files, **options):
    seen = []
    with (
        paceline.local_cluster(shards=1, replicas=1, durability="memory") as job,
        paceline.connect(job) as worker,
    ):
        for step, batch in worker.steps(paceline.FilePass("p", files, batch=8, **options)):
            seen += batch if isinstance(batch, list) else batch.to_pylist()
            step.push()
    return seen


def make_table(table, on_disk, in_log):
    for path, value in on_disk.items():
        (table / path).parent.mkdir(parents=True, exist_ok=True)
        pq.write_table(pa.table({"x": [value]}), table / path)
    actions = [{"metaData": {"partitionColumns": ["day"]}}]
    actions += [{"add": {"path": path, "partitionValues": {"day": "7"}}} for path in in_log]
    (table / "_delta_log").mkdir()
    (table / "_delta_log" / f"{0:020}.json").write_text("\n".join(map(json.dumps, actions)))
    return table


def missing_file(folder, control):
    files = {"day=7/a.parquet": 1, "day=7/b.parquet": 2}
    table = make_table(folder, files if control else {"day=7/a.parquet": 1}, files)
    return table, [{"x": 1, "day": 7}, {"x": 2, "day": 7}]


def random_prefixes(folder, control):
    """As with delta.randomizeFilePrefixes."""
    files = {"day=7/a.parquet" if control else "Xy/a.parquet": 1}
    return make_table(folder, files, files), [{"x": 1, "day": 7}]


def linked_partition(folder, control):
    files = {"day=7/a.parquet": 1, "day=7/of_a_failed_write.parquet": 2}
    table = make_table(folder / "table", files, ["day=7/a.parquet"])
    (folder / "latest").symlink_to(table / "day=7")
    return table / "day=7" if control else folder / "latest", [{"x": 1}]


def main(control):
    wrong = 0
    for case in missing_file, random_prefixes, linked_partition:
        with tempfile.TemporaryDirectory() as folder:
            place, expected = case(Path(folder), control)
            try:
                with contextlib.redirect_stderr(io.StringIO()) as said:
                    seen = trained(place)
            except paceline.InvalidArgument as error:
                print(f"{case.__name__}: refused: {error}")
                continue
        named = "goes on without" in said.getvalue()
        print(f"{case.__name__}: expected {expected}, and saw {seen}; a file was named: {named}")
        wrong += seen != expected and not named
    return int(wrong > 0)


if __name__ == "__main__":
    conclude(main, CONTROL)
