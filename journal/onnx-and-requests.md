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

It draws a row for every id, also for trained ones. Drawing only for the others would need shapes that depend on the data, and was not tried.
`torch.export` keeps the operator, which stored programs name.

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
