# Why previews made bursts of loss

*This was measured on the way to 67469cb1, which was never released. Its estimate of the clip has given way to [a sketch](clipped-previews.md), and no wave is [filled up](true-previews.md) now.*

## The problem

With 400 workers and previews, 3 to 13% of clocks had a high loss, and one pass of three ended at 0.636 and not 0.475. [Switching things off in turn](race-at-size.md#the-answer-and-the-bursts)
had only shown that previews were to blame.

## A reproduction with 20 workers

What a large fleet brings is a gradient with little noise. The teacher's chances, used as labels in place of clicks, bring that too. So we ran the race's DCN on real servers with 20 workers
and batches of 256, at a rate of 0.005 and beta1 0.8, and with the rows' accumulator at 0.0001. The first run had four bursts in 200 clocks.

We logged every round, every preview, and each step's **bias**, which is its mean prediction less its mean label. The loss hides the sign of a swing, and the bias shows it.
Here a burst begins. Each wave has all 20 steps, and is committed as one round.

| clock | 178 | 179 | 180 | 181 | 182 | ... | 186 | 187 | 188 | 189 |
|---|---|---|---|---|---|---|---|---|---|---|
| Bias on the preview, in thousandths | -7 | 19 | -30 | 57 | -63 | | -35 | 88 | -89 | 18 |
| The clip's factor on that gradient, in the next preview | 1 | 1 | 0.76 | 0.57 | 0.35 | | 1 | 0.56 | 0.32 | 0.37 |
| The same in the commit | 1 | 0.72 | 0.55 | 0.34 | 0.34 | | 0.54 | 0.31 | 0.36 | 1 |

The swing changes its sign each clock and grows by 1.7, as any training at the edge of stability does now and then. Without previews the clip ends it, since it cuts the
step as soon as the norm has doubled. But no shard knows the norm of a wave, so a preview took the last committed clock's. It let the large step through. The commit then took half of that step
back, just as the next gradient pushed the same way. So the clip fed the swing.

We had dropped this suspect because a run with no clip had bursts too. That only showed that there was a second cause.

## The clip of a preview

| option | verdict |
|---|---|
| Primaries exchange their parts of the norm | Exact, but two more hops and a wait for the slowest shard, in the one part of a clock that is not hidden |
| Each shard clips by its own norm, in commits too | It changes what `clip_norm` means |
| The relay adds the parts up, and asks again if the factor was wrong | A second preview in just the clocks that matter, and a new message |
| **Each shard divides its own hints' squares by its part of the last rounds' squares** | Chosen. It needs no message. A swing has one direction, so a shard's part is steadiest when it counts |

Hints lack the cold rows. So the estimate is never below the quietest round of late.

## The question for many machines

On one machine a commit takes less than a clock, and there are three shards. **With 400 workers and 32 shards, are the bursts gone, and which of the changes does what?** The race's own fleet
is the smallest that can say, since only there do commits take over a clock.

## The answer

With 20 workers, the clip alone made previews as calm as lockstep. Each figure is one run, on a machine with a load of 100 to 300. A **high clock** has a training loss 0.01 above the median of the 20 around it, which is about 2%.
The first quarter of the pass does not count.

| 20 workers | high clocks of 150 | the highest | root mean square of the bias |
|---|---|---|---|
| The old clip | 7 | 8% | 0.021 |
| The new clip | 0 | 0.7% | 0.011 |
| Lockstep | 0 | 1.0% | 0.013 |

With 400 workers the other causes count too: [long rounds](long-rounds.md), and [the wrong fill and missed previews](true-previews.md). At twice the race's rate, either kind is enough to make large bursts. With all mended there are none
on DCN at the race's own rate. Each row is one pass, on seed 3 unless it says otherwise. Other tenants took up to 70% of a machine, so compute took 70 ms and not 45.

| 400 workers | high clocks of 230 | the highest | root mean square of the bias | final loss |
|---|---|---|---|---|
| Rate 0.005, beta1 0.8: all but the new clip | 25 | 15% | 0.034 | 0.4748 |
| The new clip, without long rounds' formula and the mended fill and quorum | 9 | 35% | 0.028 | 0.4745 |
| All | 7 | 4% | 0.018 | 0.4738 |
| **The race's rate 0.0025, beta1 0.9: all, seeds 3 and 2** | **0, 0** | 1.3%, 1.5% | 0.009, 0.009 | 0.4736, 0.4740 |
| The DLRM, seed 1, which had 19 of up to 17% | 2 | 3% | 0.012 | 0.4692 |
| No clip, with previews | 5 | 20% | 0.016 | 0.4749 |
| No clip, without previews | 6 | 8% | 0.006 | 0.4745 |
| No clip, in lockstep without laggards | 2 | 10% | 0.014 | 0.4748 |

The last three rows surprised us. With no clip, lockstep has the same spike as previews have: its bias went -18, 41, -96, 143, -69. So that one is the optimizer's own, at a batch of 205,000, and the docs now advise a clip for large fleets.
We did not make it the adapter's default, since a script must train as it does under DDP.

In the clipped clocks that we looked at, the 32 shards' factors were mostly within 15% of their mean. Previews gave 1.12 to 1.26 million examples a second there, plain reads 0.69, and lockstep 0.42. So they are the default again at every size.

## What is left

A round that straddles two waves holds gradients of opposite signs, which cancel. Its norm is then too low, and it clips less than the previews did: 0.94 against 0.75 before one of the rises of 4%.
Rounds of exactly one wave would mend that, but would cap the pace at one wave a commit.

We had also suspected rows that are just too cold for a preview. We never needed to test that.

## The clip in the simulator

A story trains three shards with a norm far above the limit, and an eightfold spike in every fifth clock. Half of the steps hint their rows. In a quiet clock the preview moves by 0.44 to 0.61 of what the commit will, which is the hinted half.
In a spike it moves by 1.00, since the quietest round is then too low a guess for the cold rows. So the estimate errs towards the limit, and did not pass it.
