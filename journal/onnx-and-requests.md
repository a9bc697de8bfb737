# ONNX, and a follower's time for a request

## Rows in ONNX

A loaded collection finds a row with `searchsorted`, and draws an untrained one with an operator of ours. ONNX has neither. Zeros for unseen
ids would be easy, but would score them otherwise than the job does. So the search and the initializer's hashes are written in int64
operations, whose products wrap around as the unsigned ones do. The logarithm and the sine are the runtime's, and not our series.

The first version traced each table by itself. That is about 150 operations a table, and the exporter's time grows faster than their number.
The second treats all the ids of a call at once. With 26 tables of up to 10,000 rows of 16, one run each on a busy machine:

| | export, CPU s | one example, ms | a hundred, ms |
|---|---|---|---|
| Table by table | 176 | 12.5 | 15.7 |
| All at once | 13 | 0.3 | 6.5 |
| The same with ten times the rows | 15 | 0.5 | 8.9 |

That was still 2.5 to 6.7 times as slow as PyTorch, and bags with offsets were far worse. `benchmarks/serving_pace.py` found three causes.

| cause | remedy |
|---|---|
| A search in 16 ways gathers 15 ids at each of four or five levels | A cuckoo table, which is built before the trace, gathers two. It takes 32 bytes a row |
| A row was drawn for every id | Only for those that are not found, through `NonZero` |
| The exporter makes a `Loop` of `embedding_bag` | `ScatterElements`. A difference of running sums would let one example's NaN spoil all later ones |

These three went in together, and took 1,000 bags from 1,730 ms to 59. They were not timed apart.
Drawing then cost 200 ns a value, because the exporter makes eight nodes of a signed `>>`. With 32-bit values and unsigned shifts,
1,000 examples of unseen ids went from 82 ms to 30. ONNX's `LabelEncoder` is a hash table too, but its keys are attributes, which cannot lie outside the 2 GB of a model's file.

Milliseconds of CPU for a request to 26 tables of 16, with 5% of the ids unseen, one run each on a busy machine:

| tables | examples | `load`, 10,000 rows | ONNX, 10,000 rows | `load`, 100,000 rows | ONNX, 100,000 rows |
|---|---|---|---|---|---|
| One collection | 1 | 2.3 | 0.19 | 1.5 | 0.11 |
| One collection | 100 | 2.9 | 0.63 | 6.3 | 0.62 |
| One collection | 1,000 | 13 | 9.7 | 18 | 8.8 |
| One collection, no id seen | 1,000 | 5.9 | 30 | 5.3 | 29 |
| Bags of four | 1 | 2.6 | 0.24 | 4.0 | 0.48 |
| Bags of four | 100 | 5.9 | 4.7 | 12 | 4.4 |
| Bags of four | 1,000 | 44 | 46 | 56 | 52 |
| Bags of four, no id seen | 1,000 | 17 | 121 | 19 | 144 |

So ONNX is behind only where many ids are unseen, since its hashes pass over memory dozens of times, and the library's once.

A model that calls `len()` fixes its batch size in a plain trace, so the exporter tries again with `strict=True`. There `is_in_onnx_export()` is
always false, and the trace took the operator of ours. Now the choice is made before the trace. ONNX's `Gather` counts a negative id from the end, so converted
embeddings send those beyond the table, where it fails. `torch.export` keeps the operator, which stored programs name.

## A request through `pt.follow`

Each of 26 embeddings went through `__torch_function__`, a `Lookup`, a request, and five calls of the library. The library's own share was under a tenth.
Holding whole tables in PyTorch would be fastest, but doubles the memory and needs a copy for each version. Forecasting all ids for one read keeps most of the Python.
So a plain embedding, called without gradients on a CPU, now makes one call that fills its result. All else takes the old way.

Milliseconds of CPU for a request, as ranges over three runs of each release in turn, on a busy machine:

| 26 tables | examples | `follow` in 0.7.0 | `follow` now | `load` |
|---|---|---|---|---|
| `nn.Embedding` | 1 | 4.9 to 5.5 | 0.7 to 1.0 | 0.2 to 0.3 |
| `nn.Embedding` | 100 | 4.3 to 6.4 | 0.8 to 2.4 | 0.3 to 0.7 |
| `nn.EmbeddingBag` | 1 | 4.3 to 7.0 | 1.0 to 2.0 | 0.7 to 1.4 |
| One collection | 1 | 0.5 to 0.8 | 0.6 | 1.0 to 2.0 |

The short way still pays on the adapter of 0.10.0. With 26 `nn.Embedding`s, one example went from 5.1 ms to 1.7, 100 from 6.3 to 2.0, and 1,000 from 11 to 3.6 to 5.1.
