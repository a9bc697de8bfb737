# One read a step from PyTorch

## The problem

The adapter read the tower at the gate and the rows in `forward`, and ran `torch.unique` and a dense embedding backward for
each table. `convert` made that far worse: a model calls its embeddings one after another, and each call waited for the servers.

## Getting all the ids at once

| Option | Verdict |
|---|---|
| A read for each call (d92c5d4) | 240 round trips for 240 tables |
| The user names the ids | `prefetch=` does, but it is a second copy of the model's logic, and rows that are a step old cost 0.6 to 1.8% of the loss with Adam |
| Lookups give lazy tensors, read at first use | Not built. The first `squeeze` or mask after a lookup forces the read, so every operation would have to be deferred |
| Run `forward` twice | Not built. Dropout and BatchNorm have side effects |
| **Learn how ids are cut from the inputs** | Slices, casts and column offsets covered all eight public models that were ported. A lookup compares its ids with the guess, so a wrong one costs a read and nothing else |

The tower waits for the same read, behind the trap that already kept it lazy after `step()`. So the script prepares its batch,
and the library routes its keys, while the round commits.

## Repeats

Tensors now have a row for each id, repeats included. The library already sends each key once and sums repeats on the way
back, so Python's `unique` and `embedding` went. Repeats are summed in Python only if somebody asks for `.grad`, since a norm needs that.
One autograd node serves all tables. It keeps `None` for unused outputs, or a foretold row that the loss did not use would
count as touched, and `SparseAdam` would move it.

## Numbers

Milliseconds of the script's CPU for a step with 26,624 ids and a tower of 550,000 weights, the model's own work included.
Three alternating runs of `benchmarks/torch_adapter.py`, on a 32-core EPYC that other work kept at a load of about 150, which
doubled every figure.

| Embeddings | Adapter | 1 table | 26 tables | 240 tables |
|---|---|---|---|---|
| A collection | The first release | 10.1, 8.8, 8.8 | 12.4, 11.6, 10.5 | 33, 31, 25 |
| | One read, a dict by table (88163a1) | 9.0, 8.1, 5.8 | 7.9, 7.7, 7.7 | 24, 23, 18 |
| | **One read, packed** | 9.8, 6.9, 8.4 | 9.6, 7.5, 8.3 | 17, 16, 13 |
| Converted | A read for each call (d92c5d4) | 15, 12, 10 | 28, 28, 22 | 124, 132, 127 |
| | One read, a dict by table (88163a1) | 8.6, 6.5, 7.0 | 13, 12, 12 | 29, 34, 28 |
| | **One read, packed** | 9.3, 6.6, 6.7 | 12, 10, 9.6 | 37, 31, 37 |
| Plain PyTorch | None: sparse Adagrad in the process | 17, 15, 12 | 14, 18, 13 | 44, 29, 29 |

We expected the dict of arrays to be the cost that was left. Packing the keys and values into one array each did cut a
collection's cost for each table by half, but gained nothing at 26 tables, or for converted modules. Their cost is the call of each
module through `__torch_function__`, and is about what the same modules cost in plain PyTorch. What is left for a collection is
a tensor for each table in each direction, which its interface promises.

A lone worker's wall time went the other way: 19 to 30 ms a step at 26 tables, against the first release's 10 to 17. It now
waits for its own commit before it reads, which is what makes it train as PyTorch does, and this model has no compute to hide that behind.
