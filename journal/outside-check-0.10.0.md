# The outside check of 0.10.0

This release turns previews and rounding on by default, and gives tables sizes, 16-bit rows, constraints, new optimizers and erasing. Each had its own tests, but mostly with one
worker and on loopback, where `auto` rounds nothing. So somebody who wrote none of it recorded a fleet on separate networks under faults, with [the walk](../tests/audit/walk/main.py).

## What is promised, and how it is seen

| Promise | Check |
|---|---|
| P1, P3, P6, P7 | Each step writes keys that name it. The end, and every snapshot, follower, export and checkpoint, must hold a prefix of each worker's saved steps |
| P2, also cached, prefetched and previewed | Each step adds a count and a token to shared rows. A read must hold what its bound, its minimum and its own tickets require |
| P4, P5 | A clock has the mode and rate that were announced. Nothing is saved without a majority, and each wait ends by its timeout |
| Passes, cursors, barriers, assignments, rollbacks | Against the same steps |
| A new optimizer keeps the weights | The counted tables switch among SGD and two Adagrads while the fleet trains. With a rate of 2³⁰ and an accumulator of 2⁶⁰, Adagrad is exactly SGD, so a wrong state or a rate of the wrong formula would show |
| An erasure is whole, and removes nothing else | By the keys of every later version, until a rollback brings them back |
| `max_rows`, and large rounds | Never more rows, none of an unsaved step, and the newest stay. Some steps bring 30,000 new keys |
| Constraints | On every whole version, and on reads in steps, to within their rounding |
| Rounding | Workers mix 32, 16, 8, 4, 2 bits and `auto`. A row is off by no more than its own worker allowed. Additive tables under `auto`, and lockstep, are exact |
| All copies have the same bits | Workers pause now and then. Followers, increments, checkpoints, snapshots and a rolled-back job with the same steps must have the same digests, and no replica may be reported as diverged |

## The runs

Eight workers on three machines, on a host whose load was 40 to 300 on 32 cores. Seeds 1 to 4 ran an earlier form of the clients.

| Seed | Commit | Besides | Saved steps | Faults | Rollbacks | Breaches |
|---|---|---|---|---|---|---|
| 1 | d9d46c96 | No faults | 1,385 | 0 | 1 | 0 |
| 2 | d9d46c96 | A clip. The tree was rebuilt amid it | 4,971 | 50 | 7 | 0 |
| 3 | 02dd7d1e | Large towers, faults in recovery | 2,378 | 46 | 3 | 0 |
| 4 | 02dd7d1e | A clip, spares, dense faults | 4,128 | 49 | 0 | 0 |
| 5 | 03dc5bbe | A clip | 2,837 | 39 | 3 | 0 |
| 6 | 03dc5bbe | Unsynced writes are lost, faults in recovery | 7,625 | 71 | 0 | 0 |
| 7 | 03dc5bbe | A clip, large towers, dense faults | 2,295 | 66 | 6 | 0 |
| 8 | 03dc5bbe | Four servers, spares, `window=12` | 6,073 | 58 | 0 | 0 |
| 9 | 52864975 | As 6, with a clip | 5,223 | 71 | 5 | 0 |
| 10 | 52864975 | Many barriers, and faults of coordinators and links | 4,124 | 77 | 5 | 0 |
| 11 | 999f12f1 | A clip, faults in recovery | 5,368 | 55 | 5 | 0 |
| 12 | e7111076 | Large towers, unsynced writes are lost | 4,138 | 46 | 5 | 0 |
| 13 | 4b1d0129 | A clip | 4,849 | 55 | 3 | 0 |
| All | | | 55,394 | 683 | 43 | 0 |

The first twelve hold 58,135 reads in steps, of which 7,527 were previews and 31,958 rounded, and 10,756 outside. 1,351 versions were compared with another copy, bit for bit.
There were 105 new optimizers, 129 erasures, 194 large rounds and 561 passes of a barrier. The judge finds all 38 forged errors in the record of seed 8.

We made two mistakes.

- Seeds 1 and 2 first failed on the noise in a rounded tower. Our bound took its 8 bits for a row's, a 126th of the largest value. They are a small float, which moves by up to an eighth of itself, as its header said
  and the manual did not. The manual now does, and the bound is the root of the number of steps. Neither run was repeated. One missing step still shows, by projection on the pushed pattern.
- A forged weight beyond its clamp was missed, because `max_norm` had kept every weight far from the clamp. From seed 7 on the limits are such that both bind.

The walk does not see a clip that takes effect, which rows `max_rows` picks among the old ones, or the values of a rounded read. A large preview is checked only from below. It has no PyTorch.

## As a user

| Trial | Result |
|---|---|
| Four PyTorch ranks on two machines, with a primary killed. Lockstep with default options, and `exact=True` under `auto` | No read was previewed or rounded, and the weights were PyTorch's to 2e-7 and 3e-5 |
| The same with defaults, under `auto` | 93% of reads were previews. A summed buffer and frozen weights stayed exact |
| 400 tables of width 1 to 1,025, with keys from all of 64 bits, and rows from 1e-25 to 1e7 | All keys arrived, zeros stayed, and exact steps among rounded ones stayed exact. The worst row was off by 0.4%, 8%, 43% and 75% of its length in 16, 8, 4 and 2 bits |
| The new options from C++. Three ranks that all say `replace_optimizer`, and a late worker | Right |

The adapter had six faults. Each has a test that failed before its fix.

| Fault | Fix |
|---|---|
| A launch with `"reset_state"` that was refused at one table had reset the earlier ones | It first checks each new formula, and declares all tables with their old ones |
| A run that had trained reset its state, and was then refused at its first step for its new rates | Such a run replaces nothing |
| After `table set optimizer=`, a running script with another rate than the job's first scaled the new rate by that ratio: 0.001 for 0.01 | It counts as an operator's rate |
| A rollback past an operator's new optimizer left a script training with the old one, in silence | `RolledBack`, for any script |
| `attach`, `follow` and a large `load` refused a fresh `nn.Embedding(max_norm=)` | They leave it to the servers, if the table has it |
| A traced large table ignored a `max_norm` that its job had not applied | The program scales the rows |

One case of the first is [open](../docs/known-issues.md): a shard may have no room for a later table's state. Only one command for all of a model's tables would close that.

## Two changed tests

**`test_a_series_is_restored_to_other_shards`** had become weaker. Its old assertion cannot hold with trials, since 9 of the newest rows now depend on the shards. But its successor looked at no value of `sized` after the first step.
Each row must now equal a replay in NumPy of some tail of its pushes, and the rows that both of the last two steps pushed must stay.

**The simulator's rule on a replica that sets its disk aside** was read, and not run. At first it excused any old disk that had a logged round, which is usual. It now requires a round that the job did not commit,
on a disk that was made old or cut short, and has not caught up since. In every other case it is as strict as before.
