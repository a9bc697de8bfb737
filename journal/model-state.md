# The job owns the whole model

## The problem

The adapter listed what it recognised, parameters and buffers that fit float32, and ignored the rest. A model that hashed with
int64 multipliers trained to a loss of 0.004 and was served at 1.14. A queue of ids from two workers held their means, which never
occurred. A layer that a second optimizer trained went back to its first values when the loop ended. The job also knew no more of a
model than its tables, so a grown vocabulary read zeros, and a model that lacked a layer was served without a word.

The inventory now starts from `state_dict()` itself. Each entry is a weight, a statistic, or kept exactly, and anything else is refused.

## Where exact bytes live

| Option | For | Against |
|---|---|---|
| Values in the ledger | A true compare-and-set | The ledger is bounded and on every replica, and is in no export or follower |
| An optimizer by which one step wins | Natural | Pushes are summed in host groups and instalments before any optimizer sees them |
| `assign` in each step | No new mechanism | It waits a round in each step. It is not atomic with the step, so in lockstep another rank may read it a clock early |
| **Rows of an additive table, with differences pushed by one author** | Checkpoints, rollbacks, exports and followers work unchanged. Atomic with the step | Twice the bytes, and an author must be chosen |

The first three were rejected on paper, not built. A float holds 16 bits, not 24, so that differences sum exactly in any order. Each
author writes a record of its own, and the entry only names the author: two who both believe that they are it spoil nothing. The price
is a record left behind by each past author. A checksum finds a read that two shards answered from different versions.
An entry that changes its count of rows costs an `assign` in that step.

Last-writer-wins among all workers was the first idea. Under a bound it loses updates at random, so a counter is neither DDP's nor one
process's. With one author, two workers of 200 steps of 8 count exactly DDP's 1,600. Three ranks in lockstep, with queues and counts
that enter the loss and a restart half way, were compared with real DDP: integer buffers were equal, and floats within 4 × 10⁻⁷.

Normalisation statistics stay means. The mean of the workers' running means is what one process gets, and 0.2.0 promised it.

## Being told

| Question | Guess before | Now |
|---|---|---|
| Was a meta table initialised? | Its version counter, which `.data` bypasses | `init=`, or `nn.init` after `convert`. No trace of `.data.normal_()` exists, so the default had to go |
| Has the model changed on purpose? | Any new table was taken as meant | `strict=False`. A grown vocabulary and another hash size look the same |
| Whose weights start the job? | The first to arrive | `rank=`, `torch.distributed` or `$RANK` |

One inference is new, and only ever refuses. Workers without ranks usually differ in their random weights, so differing cannot be an error. But
one that loaded a warm start has written to its weights more often than the one that began the job. Writes through `.data` escape this.

## What checking costs

Comparing a frozen backbone in each step would cost more than the step's own work in the adapter, so the whole model is compared after
1, 2, 4... steps, every 256, and around loops. Local changes are never overwritten in between, so a late check loses nothing.
The old code assumed that no parameter had changed since the last step, though the step had compared only those that it trained.

On a busy machine, whole runs of `benchmarks/torch_adapter.py` could not tell old from new: both took 8 to 13 ms of CPU a step. Timed by
themselves, the new calls take 11 µs a step for a model with no such entries, and a whole comparison 0.8 ms.

A follower must hold its last good version before it learns that the next is bad, and a held version copies every row that changes.
So a thread moves it on four times a second.
