"""The items that each loop has to train."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import torch

from programs.program import BATCH

LONG = 100  # Items of a long pass. Some programs come to its end.
LEFT_AT = BATCH + 1  # A loop that is left by `break` is left before this item.
LIMITED = ("limited", "limited_files")
OVER_FILES = ("files", "growing", "limited_files")
_STREAM_BATCHES = 3  # In one loop.
_ONE_NAME = {
    "limited": "long",
    "rest": "long",
    "limited_files": "limited_files",
    "growing": "growing",
}


def name_of(loop):
    """Loops with one name train each item once between them."""
    return (_ONE_NAME | {"stream": "stream"}).get(loop.word, f"{loop.word} {loop.index}")


def items_by(program, loop):
    """All that its name has had to offer by the loop's end."""
    if loop.word == "stream":
        shares = (own_batches(program, loop, rank) for rank in range(program.workers))
        return {item for batches in shares for batch in batches for item in batch.tolist()}
    if loop.word == "growing":
        return set(range(program.items * (loop.run + 1)))
    return set(range(LONG if loop.word in _ONE_NAME else program.items))


def own_batches(program, loop, rank):
    """None has a single item, which BatchNorm would refuse."""
    if loop.word == "stream":
        statements = (it for run in program.runs for it in run.statements)
        loops = sum(it.word == "stream" and it.index <= loop.index for it in statements)
        count = loops * (_STREAM_BATCHES + rank * program.uneven)
        return (torch.arange(count * BATCH) + 1000 * rank).split(BATCH)
    pairs = torch.arange(program.items).view(-1, 2)
    if program.uneven:  # Any rank may have the least.
        shares = pairs.tensor_split([1, len(pairs) * 2 // 3][: program.workers - 1])
        return shares[(rank + loop.index) % program.workers].flatten().split(BATCH)
    return pairs[rank :: program.workers].flatten().split(BATCH)


def write_files(program, run, folder):
    """Before the run's launch. Each word has a folder."""
    grown = np.arange(program.items) + program.items * run.number
    contents = (
        {"files": np.arange(program.items), "limited_files": np.arange(LONG)}
        if not run.number
        else {}
    )
    for word, items in (contents | {"growing": grown}).items():
        if word in program.words:
            (folder / word).mkdir(exist_ok=True)
            for number, pairs in enumerate(np.array_split(items.reshape(-1, 2), 2)):
                path = folder / word / f"{run.number}-{number}.parquet"
                pq.write_table(pa.table({"item": pairs.ravel()}), path, row_group_size=14)
