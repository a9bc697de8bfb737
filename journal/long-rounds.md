# Rounds that hold several waves

## The problem

With 400 workers, previews caused [bursts of high loss](race-at-size.md). A preview applies each wave as one update. But there a commit takes 150 to 190 ms and a clock 110, so a round
holds whatever has arrived: parts of waves, or two whole ones. Each preview is built on the last commit. So wherever the commit moves the weights otherwise than the previews did, the model that
the fleet trains jumps by the difference. We asked which of these differences matter.

## The measure

A clock of 205,000 examples has almost no noise, so Adam runs its sharpest directions near their limit of stability. We wrote the servers' linear part in NumPy for one such direction: momentum by shares,
the lead for age, a sixth of the steps late, and previews rebuilt on each commit. With k for the rate times the curvature, each figure below is **the largest k at which a swing dies away**.
Lockstep has 38 at beta1 = 0.9, and 12.5 with the race's first settings, beta1 = 0.8 and `raw` = 0.05. The scan stopped at 34.

| one departure at a time | beta1 0.9 | the race's |
|---|---|---|
| Each round is one wave | 31 | 18 |
| Every wave is split between two rounds, or every round straddles two waves | Over 34 | 20 |
| A tenth of the waves go with only 30% of their steps | 23 | 13 |
| A preview lacks a tenth of its hints, and is not filled up | 17 | 11 |
| A preview fills up what is left of a partly committed wave | 17 | 10 |
| Three rounds in ten hold two waves | 11 | 10 |
| Every round does | 8 | 6 |

We had suspected split waves and small rounds of late steps. They do no harm: the second part counts as old, and gets a lead. Ages were right too, but for a late step in a round's second wave, which counts as fresh.
Counting that one as old gained little.

**Long rounds do harm.** A round of s clocks moved the weights by s times its final momentum. So the last of two waves got 1.9 times the first move that its preview had shown, a clock or two later.

## Options

**Rounds that are the waves** would agree by construction. But a clock could then be no shorter than a commit, which would cost a third of the pace at this size, and full links would carry more deltas.
**A delta with one tower for each wave** would be exact too, but changes the sums, the log and the clipping. Neither was built.

**Moving by the mean of the momenta after each wave** is exact if the waves' gradients are alike, and costs one more factor. We chose it. The round must know how many updates it stands for. Without previews,
all its steps read the same weights, and one long update is the stable thing to do. So the ledger works out the round's *foresight*: how far its steps had read past the last commit, on average. For n waves that is (n - 1) / 2.
It is 0 without previews and in the rounds of earlier releases, which therefore give the same bits as ever. SGD and RMSprop with momentum had the same flaw, and share the cure.

Here each commit takes so many clocks, give or take a quarter, and holds the hosts' sums that have arrived. Each pair is for beta1 0.9 and for the race's settings.

| clocks to commit | 0.8 | 1.2 | 1.6 | 2.2 | 3 |
|---|---|---|---|---|---|
| Before | 22; 11 | 14; 10 | 6; 10 | 2.7; 7 | 1.5; 1.8 |
| Only the newest wave is filled up | 34; 15 | 34; 15 | 5; 13 | 2.2; 10 | 1.3; 1.5 |
| Only the mean momentum | | 14; 9 | 9; 8 | 5; 8 | 3; 8 |
| **Both** | | 34; 15 | 30; 14 | 23; 13 | 2.6; 13 |

So each cure alone gains little, which may be why mending the fill had changed nothing on the fleet. More lead in long rounds made things worse, from 0.15 of a clock for each further wave.
No wave is filled up now, since that [showed steps that nobody had pushed](true-previews.md). That case was not scanned again.

## What is left

A sum does not say how its waves differed, so a swing with a period of two clocks cancels in a round of two waves, and rounds of three still lower the limit where only beta1 = 0.9 damps.
The default window of 4 steps keeps rounds to two waves on average. A row under Adam gets one clock's update in a round of any length, where its previews gave it one for each wave.
