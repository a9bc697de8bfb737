"""A job that accepts sparse "memory" beside dense "memory.keys" can never be exported, from the job
or a checkpoint.

No table can be renamed, so the trained model stays in the job. With --removed the dense table is
"memory.removed": then every export succeeds, but load_export takes its floats for removed keys, and
calls a sound chain damaged. With --control its name is "memory.other". A refusal of the declaration
would be right.

Kind: broken promise
Needs: rare
Promise: V6 and V13, docs/serving.md; docs/tables.md (Limits) allows any name of 255 bytes without
  control characters.
Cause: src/runtime/exports/export_writer.cc, ExportWriter::Tensors gives dense tables and the parts
  of sparse ones one name space, as does ExportFile::Removed in export_file.cc. Nothing checks that
  at a declaration.
"""

# Variants: --removed
import sys
import tempfile

import paceline

from verdict import CONTROL, conclude


def main():
    name = "memory." + ("other" if CONTROL else "removed" if "--removed" in sys.argv else "keys")
    folder = tempfile.mkdtemp()
    base, day1 = f"{folder}/base.safetensors", f"{folder}/day1.safetensors"
    with paceline.local_cluster(1, replicas=1) as job, paceline.connect(job) as worker:
        worker.sparse("memory", 1, values=([0, 1], [[1], [1]]))
        try:
            worker.dense(name, 2, values=[1, 1])
        except ValueError as refusal:
            print("refused at once:", refusal)
            return False
        try:
            paceline.export(base, job)
            worker.begin().push({name: [-1, -1]}).wait(30)
            paceline.export(day1, job, since=base)
            return paceline.load_export(base, day1).keys("memory").tolist() != [0, 1]
        except ValueError as error:
            print(error)
            return True


if __name__ == "__main__":
    conclude(main)
