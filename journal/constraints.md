# Constraints on the servers

Scripts clamped or renormalised weights after each step, through the adapter's repeatable edits. An edit read the weights, and sent back a difference, while other workers' steps
went on. That gave wrong answers in several ways, and those edits were removed. Only the servers see each weight after each update, so `clamp` and `max_norm` run there.

## One rule

Every write of weights ends with the constraint: a round, a preview, an assignment and starting values. So reads, followers, exports and checkpoints need no code of their own.
We could have refused an assignment that lies outside. But `nn.Embedding(max_norm=1)` starts from N(0, 1), and its user has already said what is to happen to such rows.

PyTorch renormalises a row when it is looked up, and we do when it is written. A lookup then finds the same row, to a few bits. Rows that nobody has looked up differ in `state_dict()`.

A restore sends rows as assignments, and in a table without state the two look alike. So a constraint must leave alone what it has made. `max_norm` sums squares in doubles,
and scales to 1 - 2⁻²³ of the limit, which rounding to floats cannot undo.

## Rows that nobody has written

| Option | Verdict |
|---|---|
| Constrain what `init` draws | What we wanted. But servers, followers, `initial_rows`, `state_dict()`, exported programs and ONNX each draw rows, from `init` alone. One that we missed would score wrongly, in silence |
| Leave them outside until their first push | The first gradient would be taken at a row that breaks the constraint |
| **Refuse an `init` that can leave it** | Chosen. The error names one that fits |

The bound is the worst case: 5.8 deviations for `Normal`, in every column at once. Dense tables store their initial weights, so those are simply constrained.

## Rows in 16 bits

Rounding at random comes after the constraint, and could undo it. The ends of a clamp move inwards to numbers of 16 bits. A row within a 128th of `max_norm` is rounded towards zero.
Lowering the limit by a 128th would have been simpler, but an assigned unit vector would then have shrunk.

## Dense tables

A stripe ends anywhere, so a row could lie on two shards, and no shard waits for another within a round. A table with `max_norm` therefore takes the layout of Shampoo's blocks,
with each row as a block. That cost one field, since pushes, reads, previews, exports and restores all know blocks. Beside Shampoo, a block must be as wide as a row.
Such a table cannot gain or lose `max_norm` in place.

An upload's sections may also end amid a row, and a restore brings them in many rounds. Scaling half a restored row beside half an initial one would damage it.
So dense assignments are constrained at the end of their round, and not at all during a restore.

## Averages

An average of weights that are inside is inside too, to rounding. After `table set` tightens a constraint, the average follows as it does after an assignment.

## Cost

The replica's CPU time for a step of rows of width 64 under `RowWiseAdagrad`, in ms, from `benchmarks/table_changes.py`. It is one run on a 32-core AMD EPYC VM at a load of 70.

| Table | Rows in a step | None | `clamp` | `max_norm` | `max_norm` in 16 bits |
|---|---|---|---|---|---|
| Sparse | 20,000 | 9.4 | 9.0 | 10.7 | 13.4 |
| Sparse | 200,000 | 82 | 86 | 94 | 126 |
| Dense | 20,000 | 5.2 | 6.6 | 7.5 | |
| Dense | 200,000 | 50 | 64 | 72 | |

A dense table takes a second pass, on one thread, because its rows cross pages. Giving a trained table a `max_norm` that changed every row took 27 ms at 200,000 rows, and 279 ms at 2 million.

A sparse table with no constraint and no `max_rows` pays about ten instructions a row for their tests: 1.8% of `SMALL/apply` in `model_benchmark`, by callgrind. Five timed runs in turn
had overlapping ranges on `SMALL`, `WIDTH_1`, `CUSTOMER` and `DENSE`, with medians from 3% to 8% higher, on a machine whose runs differed by more.
