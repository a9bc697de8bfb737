# An automatic clip that spares rare labels

## The problem

`clip_norm="auto"` cut each norm to twice the running mean of clipped norms. If most clocks have no click, that mean is theirs. Every click was cut, the prediction fell, and the limit fell with it. [We knew](default-clip.md), and had only kept the default to large clocks.
The mean also rose by 5% a clock at most, so after a first norm of 10⁻³⁰ training stood still for 1,371 clocks.

The clip must still end [swings](bursts-of-loss.md), which grow by about 1.7 a clock.

## Options

We imitated one bias for 100,000 clocks. The first columns are its prediction over the true rate, by the clicks in a clock. "Noise" has 0.03 clicks, and other gradients with a norm of 0.3.
The last are the median peak of 60 swings in one direction, over the calm norm, by the swing's growth in a clock. Each cell is one run.

| rule | 0.03 | 0.1 | 0.5 | noise | swing: 1.7 | 2.5 |
|---|---|---|---|---|---|---|
| Release 0.10.0 | 0.02 | 0.01 | 0.88 | 0.60 | 5.5 | 8.4 |
| Follow the norm before clipping | 0.07 | 0.25 | 0.90 | 0.63 | 6.7 | 14 |
| A jump to four times the last norm passes, if one came before | 1.00 | 1.00 | 0.96 | 0.64 | 5.5 | 8.5 |
| A jump to twice, likewise | 1.00 | 0.97 | 1.00 | 0.99 | 6.4 | 33,000 |
| Only spikes that fell back at once count, and they raise the running mean | 1.00 | 1.00 | 1.00 | 1.00 | 9.9 | 3,300 |
| The same, but they leave the mean alone | 0.97 | 0.95 | 0.99 | 0.99 | 6.2 | 13 |

The obvious cure, the second row, fails: a click in one clock of a hundred is 50 times the mean whichever norm is followed. Our next guess, that any jump may teach the limit, let a quick swing teach itself and run away.

**We chose the last row, and let the clock after a spike be as large,** since what it lost were clicks in two clocks in a row. Apart from that, norms that stay over ten times the limit, in every round of a clock and in the next round, lift the limit: at once in the first 20 clocks, and later by doubling in each clock.
We had first lifted it at once at any age, and a tester showed that two bad batches in a row then turned the clip off for over 80 clocks.

## What it costs

The race has not run with this rule. Rounds of earlier rules replay by the old one.

## Bad batches that recur

At first a spike might be as large as the largest before it. So one bad batch turned the clip off for all lone ones. We tried two limits, in the same imitation.

- **Size:** a spike passes only if an earlier one was within twice its norm. A label loses one spike for each octave that it reaches.
- **Budget:** a model that predicts a label's rate has a mean gradient of 0. So the label's spikes add up to no more than the clocks between them. We allow twice that, so that a model which predicts too little can rise.

The first columns are the prediction over the true rate. "Low" starts at a fiftieth of it. The others are what a bad batch moves, where a calm clock moves 1: the most of three that shrink from 10,000 to 100, and the mean of 200 of 10,000.

| rule | 0.003 clicks | 0.03 | 0.5 | noise | low | shrinking | every 20 clocks | every 1,000 |
|---|---|---|---|---|---|---|---|---|
| Release 0.10.0 | 0.04 | 0.00 | 0.88 | 0.61 | 0.00 | 2 | 2 | 2 |
| Up to the largest | 0.97 | 1.01 | 1.00 | 1.01 | 1.01 | 1,000 | 9,950 | 9,950 |
| **Size** | 0.97 | 1.01 | 1.00 | 1.01 | 1.01 | 2 | 9,950 | 9,950 |
| Budget | 0.97 | 1.01 | 1.00 | 1.01 | 1.01 | 118 | 44 | 2,002 |
| Both | 0.97 | 1.01 | 1.00 | 1.01 | 1.01 | 2 | 44 | 2,002 |

We first chose both. **The budget was a wrong guess,** which holds only in one dimension: clicks on distinct ids lie at right angles, so their norms add up to far more than the norm of their sum.
With 26 ids in an example and one click in 2,000, an independent test saw the prediction fall to 0.14 of the true rate. The gap can reach the root of a clock's examples, which a push need not state. So we deleted the budget.

**No rule on norms can do both.** Spikes of one size that recur are just what a right model gets from a rare label. Whatever cuts the one biases the other, so there the user must say which it is, by giving a number.
We did not build a rule on directions. It needs a sketch of every round's sum, and in a large model the sketch's error would drown one label.
