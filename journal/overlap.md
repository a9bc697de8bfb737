# Taking the exchange off the path

## The problem

With 400 workers a clock takes about 130 ms, of which [the worker itself needs 50](where-the-time-goes.md#what-stands-in-the-way). Five times the rival needs a clock of 65 ms, or fewer clocks.
So a worker must compute while its last wave is exchanged, and its gradient is then a clock old. **That was built, gained 4 to 29% in pace, cost up to 1% of the loss in imitation, and was removed.** It did not run on separate machines.

Losses here are imitated, unless they say otherwise: 400 workers in one process, with the race's settings, a fifth of the steps late and cold rows three clocks old. Each is one run on seed 201.
An example stands for 16, so inputs are noisier than a fleet's, and the defaults need 147 clocks on DCN where a fleet needs about 120. The script was a quicker copy of `benchmarks/race/imitation.py`, with options that the race's lacks.

## Designs on paper

| design | verdict |
|---|---|
| Two half-fleets out of phase | Twice the updates, and no more examples a second. DCN's teacher drifts, so it needs examples: half the batch, with no delay at all, saved only about a tenth of them |
| A second batch on the same weights, in the wait | It takes out noise and adds no delay. But a pass has half the updates, which cost 800 workers 0.6% of the final loss |
| A sketch of the missing wave, shared by the fleet | Imitated earlier. It needs some 1,700 lines, and the DLRM burst by 2 to 5% |
| **Compute on the preview at hand, and wait for the next one at the push** | One wave is in flight, as now, so no server changes. A clock is the longer of the exchange and the compute |

## What makes the delay harmless?

A worker that waits at its push knows how far the weights have moved since its read. So it could correct its gradient. The loss is the mean of three probes before half of the pass. A difference of 0.001 is 0.2%.

| | DCN | DLRM | |
|---|---|---|---|
| *No delay* | 0.4955 | 0.4939 | |
| Each example's error as it is at the new weights | 0.4960 | Diverges | A bound on what corrections can do. It needs a second pass |
| Only the mean change of those errors | 0.4969 | Diverges | **So on DCN the harm lies in one direction,** a shift of all logits |
| Each step weighs 1 + its gradient's product with the move, less its host's mean | 0.4975 | 0.5214, diverges on seed 202 | The steps' own spread gives the curvature, for one dot product. It holds only for a log-likelihood |
| That at half and twice the gain | 0.4991, 0.5080 | | A scaled loss would do this |
| That, with the weights held within 0 and 2 | | 0.5040 | |
| That, waiting for four clocks whenever the norm jumps by half | | 0.5005 | It waited in 71 clocks of 150 |
| The exact errors, computed on the weights of two clocks ago plus their trend | | 0.4963 | Bursts of 13% |
| [The centered loss](centered-loss.md), and no correction | 0.4957 to 0.4969 | 0.4906 to 0.4937 | It keeps 1 to 5% of that direction |
| That, read ahead by the trend | 0.4963 | 0.4943 | |
| That, waiting whenever the norm jumps | | 0.4898 | It waited in 73 clocks |
| *The centered loss with no delay* | 0.4942 | 0.4881 | |

**We had expected the exact correction to be safe, and it was the worst.** The DLRM trains at the edge of stability: its mean prediction swings to the other side in every clock. Training survives that because a swing's gradients also flatten the loss.
A corrected gradient pairs the errors of one side with the slopes of the other, so that term changes its sign, and each swing sharpens the loss. That is our reading, and its test is the row that computes on the same side of the swing, which did not diverge.

## The verdict on loss

The best was the centered loss with no correction. These are whole passes that wait for the first 24 clocks and the last tenth. The gate allows 0.15%.

| against the centered loss with no delay | final loss | clocks to the target |
|---|---|---|
| DCN | +0.04% | 150, not 140 |
| DLRM, seeds 201 and 202 | +0.29%, +0.27% | 221 and 265, not 140 and 114. Both came near it sooner, and then rose |
| MaskNet, whose pass has 150 clocks | **+1.0%** | 125, not 85 |
| 800 workers: DCN, DLRM, at 0.9 of the pass, with no last wait | +0.8%, +1.1% | 93 and 93, not 81 and 60 |

Only DCN would reach its target sooner, by a quarter if a clock fell from 130 ms to 90. So we ran no gate on real processes.

## The verdict on pace

Commit 2af662f4 has it, behind `PACELINE_OVERLAP_FROM=CLOCK`. The older preview serves only if it passes P2 for its reader: the bound, and the reader's acknowledged steps in the towers. A hot row that such a step pushed as a cold one keeps its committed value.
Otherwise the step waits as before. The checker found no violation. Each figure is one run of 7 to 12 s on a quiet machine of 32 cores. They are of an earlier base, before the hot rows were picked by their counts and `auto` learnt to widen for early rows. That commit itself was only compiled.

| goodput, % | waiting | overlapped | the median read, ms |
|---|---|---|---|
| `quick`, under `auto` | 53.7 | 59.3 | 39, then 31 |
| `quick`, bound 8 | 54.4 | **70.3** | 37, then 7 |
| `miniature`, bound 8 | 62.2 | 64.4 | 196, then 105 |
| `crowd`, bound 8 | 53.6 | 56.1 | 41, then 17 |

Real races of 12 workers and 250 clocks, on a capped loopback and with the centered loss, took 19.5 s and not 24.6 on DCN, and 19.6 and not 24.2 on the DLRM. They ended 0.06 and 0.12% higher. So small a clock is too noisy to show the harm.

The reads that remain have three likely causes, which we did not time apart. The older preview takes a clock of the bound. Rows that a worker's own commit has changed are fetched again, which used to hide in the wait.
And a worker that misses a wave has no preview that is recent enough.

## What is left

A delay of one clock is free only for a model that is far from its edge of stability, and tuning puts every model there. What might still work is a correction that knows the slopes at the new weights, for the few sharp directions.
Cutting the wait itself costs no loss at all.
