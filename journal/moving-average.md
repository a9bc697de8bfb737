# A moving average on the servers

## The problem

An average that a worker keeps by hand reads every row in each step: 0.4 s on 2 million rows of width 16, and 1.4 s at width 64.
Only the servers can tell which rows changed.

## What is stored

While a weight stands still, its average approaches it geometrically. So a row keeps its *lag*, the average minus the weights, and the time at
which that was written. A round with a share s of a clock sets `lag = lag * decay^(time since) + (old - new) * decay^s`, and a read works out the first term.

| Question | Chosen | The other ways |
|---|---|---|
| Lag or average? | The lag. A new row's is 0, and it fades to exactly 0, so an idle row leaves the increments | A float average stops moving once a round's part of the gap is under its last bit. At a decay of 0.9999 and rounds of 1/64 clock that is a gap of about 3% of the weight |
| Whose time? | The job's, counted by each averaged table since its declaration | The table's own progress stops when nobody pushes to it, so a frozen layer's average would never reach its weights, as it does in PyTorch. A counter for the shard is missing from old images, so replicas would disagree |
| How wide a stamp? | Two floats, 60 bits | One wraps after a million clocks even at 1/1024 clock, and a rare row's lag would come back to life |
| Where? | In the row, so expiry, admission, images and restores need no rule of their own | A second table costs a second lookup, and must expire in step with the first |
| What does `assign` do? | Leaves the average, as one kept by hand stays. Starting values start it | Restarting it would wipe the average of a script that clamps its weights in each step |

Only the chosen ways were built. Two traps were seen on paper:

- A restore is a series of uploads in no fixed order, since a checkpoint's layers and three commands in flight both reorder them. Had a dense table's weights and lags been separate
  planes, weights that arrived second would have counted as an assignment. So an averaged dense table's image holds pairs.
- A follower hears only of rows that were pushed, but every recent row's average moves. So it gets the lags and the table's time, and works averages out when it is read.
  Dense tables come ready, and stop coming once their lags have faded.

After `paused(averaged=True)` the model has its trained weights again, although after a plain `paused()` it saves what it validated. Otherwise a script's
next `state_dict()` would hold averages beside an optimizer state that belongs to other weights.

## Cost

`python benchmarks/average.py`: 2 million rows, 25,000 uniform ids a step, one worker in lockstep that waits for each ticket, on 2 shards of 3 replicas in memory.
The ways take turns within a run. Median ms a step, on a 32-core machine under a load of 30 to 50 from other work.

| Width | No average | On the servers | By hand |
|---|---|---|---|
| 16 | 12.7 | 13.5 | 373 |
| 16 | 16.2 | 20.0 | 426 |
| 16 | 22.9 | 26.6 | 382 |
| 64 | 38.4 | 39.7 | 1,440 |

In `model_benchmark`, applying a row of width 64 under Adagrad takes 199 ns of CPU with an average and 113 without, and reading its weights 42 and 47.
The row is half as large again, which accounts for two thirds of the difference if memory is the limit. Fusing the lag into each optimizer's loop was not tried.
