# The scale models, before and after

## The question

Version 0.8 adds [early rows](early-rows.md), [rounding](rounding.md), [steps in two parts](steps-in-two-parts.md), [a short exchange](short-exchange.md) and [`auto`](auto-mode.md).
Each was timed alone, mostly on a busy machine. We wanted to know what they gain together on a quiet one, and what they cost the loads that use none of them.

Every load with previews gained, and **every one missed its goal**. False failovers remain, and `dense` got slower.

## Method

Old is 44d7ba0, which is 0.7.0, and new is 51be0231. They ran in turn, three times each, on an AMD EPYC VM of 32 cores that ran nothing else. Every run used seed 1.

The scale models had new keys at every step, previews, and each version's default mode: a bound of 3 for old, and `auto` for new. `tallowmere-small` had previews too. It and the flat-out loads kept their files' bound of 3 and repeated keys.
Old has no `bits`, so its steps are exact in every row, and its two rows of `miniature` are six runs of one load.

Both settings of `miniature` ran at the same time as `scale-model`, each on links of its own, and together they kept 7 to 11 cores busy. They had 10 s of warm-up and 24 measured.
The others ran alone: `quick` and `tallowmere-small` for 4 and 8 s, and the flat-out loads for 2 and 6 s.

The machine was not starved. A pass over all nine loads took about 1,670 s of CPU. The cores waited for their host for 3, 12 and 4 s in old's passes, and for 35, 3 and 5 s in new's.
Of those 35 s, 4 fell in `small`, 16 in `sparse` and 12 in `tallowmere-small`.

## Every run

None of the 54 runs had a violation or a worker declared dead. Ratios are of the medians.

| goodput, % | old | new | ratio | goal |
|---|---|---|---|---|
| `miniature` | 9.4, 4.4, 10.9 | 33.5, 34.7, 36.3 | 3.7 | 45 |
| with `bits=32` | 11.1, 1.8, 9.9 | 12.2, 16.4, 16.6 | 1.7 | 22 |
| `scale-model` with `bits=32` | 76.5, 75.5, 77.8 | 82.4, 85.0, 83.8 | 1.10 | 92 |
| `quick` | 27.9, 27.3, 23.7 | 47.0, 46.7, 47.0 | 1.7 | 60 |
| with `hosts.mbit=25000` | 55.4, 54.3, 53.4 | 63.6, 63.5, 63.4 | 1.17 | 75 |
| `tallowmere-small` | 73.0, 70.3, 72.7 | 80.7, 81.6, 81.5 | 1.12 | 85 |

No fault was injected, so every failover was a false one, and the goal was none. Only `miniature` had any. We kept no events, so we do not know the cause of new's seven. The cores waited for their host for less than a second in that run.
[The six seeds](false-failovers.md#what-is-left) that showed just one failover all used rounding.

| failovers | old | new |
|---|---|---|
| `miniature` | 0, 7, 1 | 0, 0, 0 |
| with `bits=32` | 0, 3, 0 | **7**, 0, 0 |

Flat out, `dense` lost 8%, and each new run was slower than every old one. It also kept fewer cores busy, 10.5 to 10.9 against 11.5 to 12.8, which suggests a wait and not more work. We have not traced it.
`small` and `sparse` show no clear change. Six seconds of `sparse` are only 16 clocks, so one clock more or less is 6%.

| steps a second | old | new | ratio |
|---|---|---|---|
| `dense` | 435, 392, 404 | 336, 371, 372 | **0.92** |
| `sparse` | 43.2, 42.7, 42.7 | 42.7, 42.7, 39.8 | 1.00 |
| `small` | 6,752, 6,773, 6,678 | 6,059, 6,944, 6,588 | 0.98 |

## What is left

About half of `miniature`'s new goodput comes from rounding. Its busiest link is still only 62 to 68% full, so [the links still idle](durable-lane.md).
In `quick` the busiest link went from 87% full to 53%, and the median acknowledgement from 339 ms to 96. With links of 25 Gbit/s it uses 5% of one, and half of the cores, so bandwidth is not what keeps it from its goal.

These loads sleep out their compute and have no loss. [The race](race-at-size.md) has what previews do to it. We did not time version 0.1 here, nor `scale-model` with rounding.
