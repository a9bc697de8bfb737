# Where a preview departed from its commit

## The problem

With 400 workers, previews caused [bursts of high loss](race-at-size.md). A preview is made afresh from the committed state for each wave. So whatever it gets wrong is taken back a wave or two later,
and the fleet sees that as a move which no recent gradient asked for. We wrote down what should hold, and read the code against it:

1. The preview of a wave is what the towers and hot rows will be once the steps up to that wave have committed.
2. All reads of a step show one wave.
3. A worker's reads never go back.

The two largest faults have their own files: [the clip came a clock late](bursts-of-loss.md), and [a round of two waves moved further than the two in turn](long-rounds.md).

## What else was wrong

The figures are from the simulator's stories, with 8 or 16 workers. We did not measure what each of these did to a loss.

| fault | before | after |
|---|---|---|
| **What a round had left of a wave was filled up to a whole clock**, as was every older wave, though its late steps had come since. Now only the newest wave is filled, less its committed part | Of 114 waves, 3 went back by over 0.2 clocks, and one by 0.44 | None |
| **A whole wave could miss its preview.** The coordinator asked twice whether the quorum was met, and time alone can meet it. If that happened between the two, the wave was released as if its round had committed, before its steps were even staged | About one wave in 140, with 70 µs between looks at the clock | None |
| **A step's second read lost the preview** if any commit had come since the first. A model that looks up its tables one by one then had a fresh tower and old hot rows. The preview is now made again | 304 of about 735 such reads | 87 |
| **Steps were weighed against each worker's last committed batch**, where the commit takes the round's own. With batches of uneven size, the two disagreed on a wave's share | | Equal, in a test of the ledger |

The simulator could not have found the second, because its clock stood still within an event. A story can now let it creep. With 96 real workers and a clock of 280 ms we did not see that fault in 190 waves.
Our first fix spared only waves that held a hinted step. But steps that come while such a wave closes are released with it, so now no commit releases a wave while the fleet reads previews.

## What still differs

- **The newest wave stands for its missing steps**, so tables that reduce by mean run a little ahead. With 96 workers and 5% laggards it was 0.10 clocks, and at most 0.16. Without that, a linear model of Adam is stable only up to about half of the curvature.
- **A late shard's part is the committed one**, which goes back by the uncommitted waves. The last preview would be closer, but may lack what its reader has seen committed.
- A row that only some workers take for hot gets only their part of its update until the commit.
- A preview never waits for Shampoo's new roots, and whitens with what the hot rows alone add to the moments.

We found no fault in the copies of momentum, second moments and accumulators, in schedules, which travel with each step, or in the bases of differences, which are named.
