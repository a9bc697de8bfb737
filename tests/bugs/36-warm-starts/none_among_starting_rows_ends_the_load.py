"""A None among a table's starting pieces ends the load: the table counts as whole, without all
later rows.

`values=map(read_part, parts)`, where read_part gives None for an empty part. No error comes, and a
later declaration with all the rows is ignored, so the job trains on zeros for them. Any other bad
piece is refused. With --control the empty part is a pair of empty arrays.

Kind: lost data
Needs: rare
Promise: L21 and L30, docs/python.md (Loading and overwriting weights): "nobody trains on part of
  it". L75 for a bad argument.
Cause: python/paceline/_loading.py, _Attempt._take_piece takes `next(self.pieces, None)` for the
  iterator's end.
"""

import numpy as np

import paceline

from verdict import CONTROL, conclude


def read_part(keys):
    if len(keys) or CONTROL:
        return keys, np.ones((len(keys), 4))
    return None


def main():
    parts = [np.arange(100), np.arange(0), np.arange(100, 1000)]
    with paceline.local_cluster(1, replicas=1) as job, paceline.connect(job) as worker:
        try:
            worker.sparse("words", 4, values=map(read_part, parts))
        except ValueError as refusal:
            print("refused:", refusal)
            return False
        loaded = int(paceline.observe(job).read({"words": np.arange(1000)})["words"][:, 0].sum())
        print(f"the table is ready, with {loaded} of 1000 rows")
        return loaded != 1000


if __name__ == "__main__":
    conclude(main)
