# A preview under a clip

## The problem

Large fleets [need a clip](default-clip.md), and a step that clipped [got no preview](true-previews.md#the-clip). The clip's factor depends on the norm of the whole wave, over all shards and the cold rows too.
A primary has only its own part of the hot rows and the tower. So no setting was both safe and fast.

## Options

| option | verdict |
|---|---|
| The last committed clock's norm | It lets the spike through, and [feeds the swing](bursts-of-loss.md) |
| Each shard scales up its own part | Within 15% in a swing, but blind to an outlier in cold rows or on another shard |
| Primaries send their parts to the relays, which ask again with the factor | Not built. A limit that always bites costs a second exchange in every clock, and each unsaved wave's factor depends on the one before. Hosts' rests overlap, so their squares do not add up either. The safe bound, the square of the sum of their norms, is up to 50 times too large with 50 hosts |
| Wait for the commit in clocks that may clip | It needs the same norm to know which those are |
| **Each hint carries a linear sketch of its steps' whole gradients** | Chosen. It needs no message, and a clock that clips takes no longer than another |

## The sketch

Each value is added to one of 512 floats, with a sign that its table, key and column choose. Signs of different values are independent, so their products cancel on average, and the sketch has the gradient's squared norm.
The sketch of a sum is the sum of the sketches. So a host adds its workers', and a primary its hosts', and steps that agree or cancel are seen as such. The primary then calls the ledger's own `ClipRound` on a copy of its memory, wave by wave.

The norm's standard error is at most 1 / sqrt(2 x 512) = 3.1%, for any gradient. It is less where few values carry the norm, and nothing for a lone outlier. It matters only in clocks that clip, and there it is 3% of one step.
For comparison, a large wave's preview does not wait for its last tenth of steps. Twice the floats would give 2.2%, for 2 KB more in each hint, which has about 50 KB in the large race.

All shards that have the same hints find the same factor. One that lacks a hint clips the steps that it has, as a round of just those would, and reports the rest as missing.

- A worker that sets no limit sends a sketch too, once any step of the job has clipped, since the tightest limit holds for a whole round. In a job that has never clipped nobody pays.
- A wave that clips and lacks a sketch, or whose sketch has overflowed, gets no preview.
- Every shard now gets each hint, even one of nothing. Otherwise it would miss the sketch of a step that had no hot rows for it. It had also waited for such hints until its deadline.

In the simulator, with three shards, half of the rows cold and an eightfold spike in every fifth clock, each preview's factor is within 1% of the exact one. That has only eight values, so it shows the wiring and not the error.
A unit test measures the error on large gradients.

## What went wrong

A step's slices told both which shards it touches and whether it lies in shared memory. Once every shard counted as touched, stand-ins took their place, and no worker found its host's relay. All tests passed, since a worker can always fetch its own preview.
A fleet showed it as four times the download. A test now counts the bytes.

## What is left

A round that straddles two waves is clipped by its own norm, and [not by the waves'](default-clip.md#rounds-that-straddle-two-waves). A laggard's outlier that no preview has shown cuts the whole round that it joins, so that round takes back part of what was previewed.
That is never more than one step within the limit.
