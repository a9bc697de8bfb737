# Default names and stops

## Names

Under torchrun a worker with no name was `rank0`, `rank1` and so on, so that a restart found its cursor. But a scorer or a
second torchrun with the same `RANK` replaced the trainer, and PyTorch does not keep `RANK` stable across restarts.

| option | verdict |
|---|---|
| Add torchrun's run id | It is `none` by default, and a scorer started by the trainer inherits it |
| Take the rank's name only if no live worker has it | A quick restart finds its dead self still live, and so loses its cursor by chance |
| Switch to the rank's name at the first use of a cursor | Keeps old programs working, and keeps the fault for them |
| **Always a new name** | Chosen |

A program that read `worker.cursor` under its rank's name would then get none, and train its data again without a word.
So that call is an error where `RANK` is set and the worker has no name, and the message gives the name to pass. The old
cursors are still there under it.

## Stops

A stop could end only the present loop. But the usual script has a loop for each epoch, and the other ranks would then go on
with the next epoch alone. So a stop lasts until each worker clears it, and says so once on standard error. It does not reach
workers that connect later, or tomorrow's run would train nothing.
