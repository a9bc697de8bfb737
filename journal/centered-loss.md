# A loss that leaves out the batch's common pull

## The problem

A large fleet is limited by its number of updates more than by noise. While [trying to hide the exchange](overlap.md), we saw the DLRM's mean prediction swing by 0.02 from clock to clock, all through the pass, with norms of five times the calm ones.
The loss is far steeper along a shift of all logits than along anything else, since every weight can make one. That direction sets the highest rate, and its swings probably fill the optimizer's statistics too.

## Options

These are clocks to the target, imitated as in that entry, with 400 workers. Each is one run, on seeds 201, 202 and 203 in turn.

| | DCN | DLRM | MaskNet | |
|---|---|---|---|---|
| *The defaults* | 147, 146 | 166, 163, 180 | 103 | |
| Shampoo moves a tenth as far in each block's strongest 8 x 8 directions, and in the biases | 153 | 142, 133 | Over 105 | It could be a default, but costs DCN |
| Its roots are 0.3 times as large along their two strongest directions, and the biases as above | 152 | 155, 142 | Over 105 | It needs no new state |
| Each block's move leaves out the direction in which its gradients alternate | | 157 | | |
| **The gradient keeps a twentieth of its pull on all logits alike** | **139, 134** | **131, 114, 123** | **85** | |
| A tenth, taken evenly from each example and not by its slope | 138 | 135 | | Worse with old gradients |
| A fiftieth; a hundredth | 140 | 140; 130 | | The DLRM's mean prediction wanders twice as far at a hundredth |

The servers cannot find the direction well, since it spans all shards and the hot rows. A worker gets it for nothing: it takes the errors' sum out of the errors before the backward pass.
Where each logit has a trained bias, the errors' sum is zero at the optimum anyway, so the optimum stays.

With that loss, nothing else helped the DLRM, which needed 131 clocks: no damping of late steps gave 137, a clip at 1.3 times the norm 137, a higher rate 136, and Shampoo's softer directions 137.
A twentieth of the steps late gave 136, and two fifths over 150. So the quorum's share, the damping and the clip stay as they are. Twice the rate with less momentum gave DCN 132.

## What it gains

| imitated | plain | centered |
|---|---|---|
| 800 workers, clocks to the target: DCN | 90 | 81 |
| The DLRM, two seeds | Over 135, 111 | 60, 67 |
| 400 workers, final loss: DCN, DLRM, MaskNet | 0.4807, 0.4797, 0.4911 | 0.4801, 0.4796, 0.4866 |
| Under Adam, at half of the pass: DCN, DLRM | 0.5083, 0.5064 | 0.4990, 0.4903 |
| By the race's own imitation, the share of the pass to the target: DCN, DLRM | 0.51, over 0.6 | 0.47, 0.42 |
| The rival there: DCN, DLRM | 0.61, over 0.7 | 0.50, 0.68 |

**The rival gains too, and more than we do on DCN, so this need not raise our speed-up.** Every system of the race takes it with `center=1`. `settings.toml` leaves it off for all, until a fleet has raced both sides with it.

These are real races on one machine, with one seed each that no tuning has seen. Those with 24 workers had a quiet one, and their shares are of the time.

| | examples in a clock | share of the pass to the target: plain | centered | final loss |
|---|---|---|---|---|
| DCN, 24 workers | 38,400 | 0.66 | 0.67 | 0.00% |
| DLRM | 24,576 | 0.71 | 0.67 | 0.00% |
| DIN | 24,576 | 0.72 | 0.71 | +0.03% |
| MaskNet | 24,576 | 0.83 | 0.77 | -0.34% |
| DLRM, 5 workers with large batches | 66,560 | 0.88, or 175 clocks | **0.65, or 129** | -0.66% |

So it gains little while a clock is noisy, and more the larger the clock is.

## Why it is no default

The adapter could find the loss in autograd's graph, and do this unasked. But a worker can only take out its own batch's mean, and not the fleet's. If a batch is all from one site or hour, it damps what those have in common.
If positives and negatives come in separate calls, it takes out nearly all of the signal. A test of the batches would be a guess, so the script says it, by calling `pt.centered_log_loss`.

## Why it was removed

A tester gave it clicks as rare as real ones, 0.15%, and a bias that starts at 0. After 150 steps of SGD it predicted 24 times too many clicks, against the plain loss's 1.7, and its loss was 0.0407 against 0.0113. Under Adam it was 3% worse.
Nothing told the user. The race's logs, where clicks are common, could not show that. Since the rival gains as much from it as we do, it went. The code is in 748bb5f4.
