# What the adapter's lines buy

The rewrite aimed at 7,000 lines, from 14,408. It has about 12,100. Of those, 2,100 are blank, 1,000 are imports, 800 are docstrings, and 700 are the statements that raise errors.

We read `loop` and `state`, which are half of it, for mechanisms that overlap. A scheduler had two saved states and a saved way back, which are now [one list of rates](declared-loops.md).
The present epoch was kept in three places and the fleet's size in two, and `Course` passed calls on that it had no part in. Removing those made the code plainer and hardly shorter,
and the refusals of an undeclared loop and of an endless wait added more than it saved.

What is left serves cases that the prototype of 1,040 lines got wrong or did not have.

| part | lines | what would go with it |
|---|---|---|
| The optimizer, loops and steps | 1,370 | Going on after an error, micro-batches, early rows, and a batch's weight |
| Epochs | 840 | One rank validating for all, a restart amid an epoch, and ranks with their own batches |
| Records, meetings and rollbacks | 760 | The base of the start, edits and epochs |
| Schedules | 740 | The right rate after a restart, a drop or a rollback, and across scripts |
| Gradients and the scaler | 570 | Accumulation, an overflow that skips the step for all, and the refusal of a clip by hand |
| Groups and formulas | 570 | PyTorch's optimizers as they are, added groups, and `paceline lr` |
| Edits | 520 | Named edits. About 250 are for repeatable ones that overlap |
| Lightning, TorchRec and `torch.distributed` | 310 | Those trainers, and the refusal of what would hang |
| The start | 290 | A warm start that is never lost |
| Jobs of 0.7.0 | 150 | Their epochs and schedules |

The other half is the tables that stand in for embeddings (2,540), the model's copy of the job (2,410), serving (750), and Shampoo and old pickles (240).

So 7,000 cannot be reached by tidying. The largest cuts would be to allow only passes in `epochs()`, and to have repeatable edits take turns. We estimate each at 200 to 300 lines,
and each would refuse or slow a script that is ordinary under DDP, so we made neither.
