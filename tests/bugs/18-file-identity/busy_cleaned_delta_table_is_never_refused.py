"""A loop over a compacted Delta table neither trains nor is refused, while commits keep coming.

The table was compacted and its log cleaned up. A stream commits every second. The loop has no
`wait`, and says nothing for as long as that lasts. In the control no commits come.
"""

import json
import threading

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import verdict
from counted_rows import is_broken, put, train


class Table:
    def __init__(self, folder):
        self.folder, self.log, self.live, self.version = folder, folder / "_delta_log", [], -1
        self.log.mkdir()

    def commit(self, ids, removes=False):
        self.version += 1
        name = f"part{self.version:03}.parquet"
        pq.write_table(pa.table({"ad": np.array(ids)}), self.folder / name)
        actions = [{"remove": each["add"]} for each in self.live if removes]
        self.live = [*([] if removes else self.live), {"add": {"path": name}}]
        put(self.log / ".new", "\n".join(map(json.dumps, [*actions, self.live[-1]])).encode())
        (self.log / ".new").rename(self.log / f"{self.version:020}.json")

    def clean(self):
        """Once the retention of commits and of removals has passed."""
        path = self.log / f"{self.version:020}.checkpoint.parquet"
        pq.write_table(pa.Table.from_pylist(self.live), path)
        for version in range(self.version):
            (self.log / f"{version:020}.json").unlink()


def main(job, folder, control):
    table = Table(folder)
    table.commit(range(3000))
    train(job, folder)
    table.commit(range(4000), removes=True)
    table.commit([4000])
    table.clean()
    loop = threading.Thread(target=train, args=(job, folder), daemon=True)
    loop.start()
    for second in range(90):
        loop.join(1)
        if not loop.is_alive():
            return is_broken(job, 3000)
        control or table.commit([4001 + second])
    print("after 90 s the loop has neither ended nor been refused")
    return True


verdict.conclude(verdict.on_cluster, main)
