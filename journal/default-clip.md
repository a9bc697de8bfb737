# A clip by default for large fleets under Shampoo

*The figures are from before 67469cb1. Release 0.9.0 had no default clip, since [steps that clipped got no previews](true-previews.md#the-clip).*

## The problem

With 400 workers and no clip, the loss [spiked by 8 to 20%](bursts-of-loss.md), in lockstep too. No clip was the default, and the docs only advised one.
A pass that ends in a spike hands back a bad model. But a script with PyTorch's optimizers must train as it does under DDP.

## Which optimizers spike

We imitated 400 workers on DCN in lockstep for 300 clocks, and scored held-out examples at every clock. Each example stood for 64 or 32, so the inputs were noisier than a fleet's,
and the spikes are smaller. A clock is high if its loss is 2% above the median of the 20 around it, after the first quarter. Each cell is one run: high clocks, the highest, and the final loss.

| tower | rate, seed | no clip | `"auto"` |
|---|---|---|---|
| Shampoo | 0.0025, 101 | 4, 5.6%, 0.4953 | 0, 0.4%, 0.4946 |
| | 0.005, 102 | 9, 5.0%, 0.4896 | 0, 0.9%, 0.4874 |
| KLShampoo | 0.0025, 101 | 0, 0.1%, 0.4929 | 0, 0.1%, 0.4927 |
| | 0.005, 102 | 2, 3.2%, 0.4862 | 0, 0.2%, 0.4862 |
| KLShampoo with `raw=0` | 0.005, 102 | 0, 0.2%, 0.4861 | 0, 0.2%, 0.4861 |
| Adam | 0.0025, 101 | 0, 0.4%, 0.5032 | 0, 0.5%, 0.5030 |
| | 0.005, 102 | 0, 1.1%, 0.4940 | 0, 0.6%, 0.4943 |
| Adagrad | 0.03, 101 | 0, 1.7%, 0.5080 | Not run |

Only our own two had high clocks, and the clip cost them no loss. That does not prove that Adam never spikes on a real fleet.

## Why not always

We had meant to clip under Shampoo at every size. So we trained a small network with Shampoo in one process, for 3,000 clocks and two seeds, and divided its mean prediction by the true rate.

| examples in a clock | rate of clicks | clicks in a clock | no clip | `"auto"` |
|---|---|---|---|---|
| 256 | 0.1% | 0.3 | 0.97 | **0.01** |
| 16 | 3% | 0.5 | 0.98 | 0.90 |
| 2,048 | 0.1% | 2 | 0.995 | 0.988 |
| 16,384 | 0.1% | 16 | 1.000 | 0.999 |

Where most clocks have no click, the running norm is that of those clocks. Every click is then clipped, the prediction falls, and the norm falls with it. We had expected a small bias, and not a collapse.

## Options

| option | verdict |
|---|---|
| `"auto"` for every optimizer | PyTorch's would no longer give PyTorch's result |
| `"auto"` under Shampoo at every size | It can ruin a small job, as above |
| Only under `KLShampoo`, which no released program uses | It leaves out the one that spikes most |
| A limit on each block's move, inside Shampoo | It would serve plain pushes too. But it changes a released formula, and only a large fleet could have proved it. Not tried |
| From a number of workers on | Workers with tiny batches could still have no click in a clock |
| **Under Shampoo, from 65,536 examples a clock** | Chosen. It is the very clip that the race has run with |

At that size the clip is harmless down to about 3 positive labels in 100,000. A job with rarer ones should pass `clip_norm=None`.

## Rounds that straddle two waves

These still [clip less than their previews did](bursts-of-loss.md#what-is-left). The norm of each wave cannot be had from a round's sum. So an exact cure needs a delta with one tower for each wave,
or rounds that are the waves, and [both cost too much](long-rounds.md#options). The previews' factors cannot stand in, since each shard [finds its own](clipped-previews.md) and none is logged. We left it: the rises were 4%, and only at twice the race's rate.
