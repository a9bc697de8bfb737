# The gate of loss, for the defaults of 0.10.0

## The problem

Two defaults came after the last run of the gate: [hot rows that are counted and budgeted](hot-rows.md), and [waves that go on without a late shard](late-shards.md). Both had only been imitated.
Nothing but `WhitenedAdagrad` had been through the gate with today's rounding, either.

The gate is unchanged. Over five paired seeds that no tuning has seen, the mean final loss may be 0.15% above that of `exact=True`, and there may be no more bursts.

## How it was run

No fleet could be had, and one machine of 32 cores for half an hour. So this is smaller than the race:

- 2dc6d279, with the race's own loop, models, rates and referee, and seeds 401 to 405.
- 16 PyTorch workers in two host groups, with batches of 1,024 and 5% laggards.
- Eight shards of three replicas, on four addresses of one network namespace. They are not loopback's, so `auto` rounds. There was no TLS, no delay and no cap, and the disks were in memory.
- Three jobs at a time, so workers and servers lost their cores often.
- Passes of 174 to 230 clocks, which is 29 to 38% of the race's examples. The time that was left set each model's length.

A patch counted what acted. 94 to 96% of the default's steps read a preview, but **only 3 to 6% had an older part, and the budget never gave up a row.** The race's towers outweigh their hot rows, even at width 64.
So the plain gate says little about either, and the patch had two switches:

- **No budget** leaves hot rows no allowance, so a step gives up all that the rule ever lets it. That was 49% of its hot rows, and 54% on DIN.
- **Always late** holds back each preview of one shard for 250 ms. One in eight is the most that may stand in, and 62 to 86% of the steps then had an older part.

## With the race's optimizers

Those are `KLShampoo` and `WhitenedAdagrad`. Losses are in % over the exact run's, with their 95% intervals.

| | run | final loss | by seed | bursts; exact's | loss over the default's |
|---|---|---|---|---|---|
| DCN | **Default** | +0.03 ± 0.13 | -0.03, +0.08, +0.02, -0.09, +0.17 | 5; 16 | |
| | No budget | -0.04 ± 0.12 | -0.17, -0.09, +0.04, -0.05, +0.08 | 7; 16 | -0.07 ± 0.11 |
| | Always late † | 0.00 ± 0.08 | -0.03, +0.05, -0.08, -0.04, +0.08 | 8; 16 | -0.03 ± 0.09 |
| DLRM | **Default** | -0.14 ± 0.49 | +0.12, -0.70, -0.33, +0.31, -0.11 | 5; 27 | |
| | No budget | -0.14 ± 0.27 | -0.11, -0.48, -0.19, +0.08, -0.01 | 3; 27 | 0.00 ± 0.27 |
| | Always late † | -0.14 ± 0.72 | +0.39, -0.89, -0.21, +0.49, -0.47 | 6; 27 | 0.00 ± 0.33 |
| DIN | **Default** | -0.14 ± 0.15 | -0.29, -0.18, +0.03, -0.17, -0.06 † | 8; 24 | |
| | No budget | -0.12 ± 0.13 | -0.16, -0.09, -0.09, -0.27, +0.01 † | 7; 24 | +0.02 ± 0.14 |
| MaskNet | **Default** | -0.19 ± 0.21 | +0.05, -0.37, -0.10, -0.26, -0.28 | 3; 10 | |
| | No budget | -0.10 ± 0.12 | +0.07, -0.19, -0.09, -0.15, -0.13 | 3; 10 | **+0.10 ± 0.10** |
| DLRM, width 64 | **Default** | -0.31 ± 0.18 | -0.36, -0.53, -0.22, -0.19, -0.24 | 8; 24 | |
| | No budget | -0.46 ± 0.29 | -0.52, -0.80, -0.32, -0.51, -0.17 | 9; 24 | -0.16 ± 0.19 |

† ran on 5 to 8 cores of another, busy machine. DIN's last seed has all of its runs from there, and the late runs are paired with the first machine's.

**Every row passes, so both defaults stay.** The one cost that shows is the budget's on MaskNet, where all five seeds were worse than the default's.

## With Adam and plain Adagrad

The towers were under Adam and the rows under Adagrad, for 150 clocks on that busy machine.

| | seeds | final loss | by seed | bursts; exact's | highest clock over its neighbours, %; exact's |
|---|---|---|---|---|---|
| DCN | 401 to 405 | -0.32 ± 0.61 | -0.14, -1.15, -0.38, +0.09, -0.02 | **9; 6** | 3.8; 20.8 |
| DCN | 406 to 410 | -1.19 ± 1.12 | -0.44, -2.71, -0.58, -1.04, -1.21 | 2; 8 | 3.3; 3.2 |
| DLRM | 401 to 405 | -1.45 ± 1.20 | -1.35, -1.21, -3.01, -1.34, -0.34 | 22; 32 | 11.6; 7.7 |

**DCN fails on bursts.** We ran five more seeds because it had, so they do not undo that. The ten together have 11 against 14.
By our estimate a clock's loss has a noise of 0.8% from its 16,384 labels, so chance alone makes about one burst a pass, and two equal systems would often fail this count.
We changed no default for it. The only cure at hand was to make Adam's jobs exact, which ended with a higher loss in 14 of the 15 pairs.

## What this does not show

- The gate also asks for bursts with 400 workers, and today's defaults have not run with so many. Only the imitations of the two entries above stand for that size.
- The exact run is no lockstep. Its reads are older than previews, which is probably why it has more bursts, and that may hide what rounding costs.
- The DLRM's interval is three times the gate's width. At width 64 its five exact runs ended within 0.0001 of each other, so that short pass probably ended on a plateau.
- No tower was under Adagrad, and DIN and MaskNet did not run under Adam.

## The gate before

It had whole passes of 24 workers on three trainers and three servers, with the same optimizers as the first table.

| | final loss | bursts; exact's | times the exact runs' pace |
|---|---|---|---|
| DCN | +0.04 ± 0.15 | 1; 8 | 1.7 |
| DLRM | +0.09 ± 0.98 | 14; 14 | 1.9 |
| DIN | -1.00 ± 2.38, or -0.14 without one bad exact run | 5; 22 | 1.9 |
| MaskNet | -0.12 ± 0.14 | 0; 3 | 2.0 |
| DLRM, width 64 | -0.23 ± 0.31 | 10; 16 | 3.0, on other machines |

Six passes of that time with 400 workers had one burst in all.

## Two guards without a story

No test noticed if an older part stood in after a barrier or an assignment. A story now does, and has a mutant. It covers `Previews`, but not the line of `TowerReads` that tells it of a new epoch, since the simulator's worker has its own loop.

The story of a part that lacks the reader's saved step lost every hint to the late shard. That shard then had no preview to stand in, and the story passed without its guard.
Our first mend let the step commit before the read, and failed the same way: a primary with no unsaved hints gives no preview. The story now loses the hints of one host of two.
