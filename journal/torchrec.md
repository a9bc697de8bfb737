# Coming from TorchRec

`convert` already took TorchRec's collections, since they hold plain `nn.EmbeddingBag`s. Its scripts still failed at their optimizers.

TorchRec's classes are known by their whole names, so that the adapter imports none of it, and a subclass with a `step()` of its own is refused.
Its kernels load only beside the PyTorch that they were built for, which the newest is not. So its tests run in the stage for the oldest PyTorch.

## Optimizers in backward

`apply_optimizer_in_backward` leaves an optimizer on each parameter, and a hook that steps it.

| option | verdict |
|---|---|
| Refuse them, as before | Every TorchRec script must be rewritten |
| Adopt them in silence | The script's clipping, accumulation, skips and scheduler did not reach those tables, and now would |
| **The script lists them, with `optimizers_in_backward`** | Chosen. It replaces `model.fused_optimizer`, which the port loses anyway |

## What was dropped in silence

A trial of the first version found three things that trained otherwise than TorchRec does, or failed late. Each is now refused before the job is touched.

| the script has | what happened | why it is not honoured |
|---|---|---|
| `learning_rate` or `gradient_clipping` among the options in backward | `RowWiseAdagrad` swallows unknown options, so a rate of 0.5 trained at 0.01 | The fused kernels have dozens. Any option that the optimizer's own `defaults` lack is refused, so no list can go stale |
| `RowWiseAdagrad` on a table that stays dense | Element-wise Adagrad | A dense table is cut into blocks with no regard to rows. Converting it costs nothing |
| Managed collisions | An error amid the loop, whose advice was refused in turn | Each worker would map an id to another row. `max_rows` does their job |

## Pace

A DLRM with 26 tables made 27 reads a step. The forecast looks for ids among a model's arguments, and saw none in a `KeyedJaggedTensor`.
It now takes each feature's ids as an input, and the step reads once.

These figures are from before the adapter was cut down for 0.10.0. One worker with one thread, 100,000 rows of 16 a table, and the default local cluster, against TorchRec 1.9's fused kernels in one process.
They ran in turn on a machine that was loaded about three times over, which slows the side that must wait for other processes more.

| batch | TorchRec, ms a step | Paceline, ms a step |
|---|---|---|
| 512, two runs | 31, 27 | 51, 45 |
| 5,120, three runs | 247, 261, 199 | 238, 265, 232 |

On the adapter of 0.10.0 and against TorchRec 1.3, with two runs each in turn, a step took 45 and 60 ms against 31 and 33 at 512, and 226 and 267 against 215 and 258 at 5,120.

So the gap is about closed for large batches, and not for small ones. Before the change, the worker's thread took 45 to 49 ms of CPU at 512, and now 32 to 37,
but the machine was busier then. What remains is Python for each table, since the unsharded collection calls its 26 modules one by one, and the wait for the tower.
Several workers were not timed.
