# Servers that stutter

## The problem

A worker computes once its host has every shard's preview, so each wave waits for its last primary. We traced DCN with 400 workers on two sets of virtual machines, which lost 1 to 65% of their cores to other tenants.
The figures are means over about 30 waves, in ms from the release until a primary has made its preview.

| | 13 servers, 26 shards | 16 servers, 32 shards |
|---|---|---|
| The median primary | 35 | 28 |
| The last | 86 | 108 |
| The last, if the worst sixth of the primaries is left out | 59 | 55 |
| If the worst third is | 49 | 39 |
| Waves whose last primary was on one of the two worst machines | 26 of 31 | 27 of 30 |

We had expected a different shard to be late each time, and were about to let hosts use the last wave's part in its place. That makes part of the tower a clock old, which costs loss. But it was the same machines throughout.
They were late at every hop: to hear of the wave, to take in the hints, and to make the preview.

[The rule for slow machines](slow-machines.md) left them their primaries. It looks for a machine that takes three times as long as the others and loses a quarter of its time. These kept up with their work, and were only late.

| share of its cores that a machine lost | how late a thread is woken, mean ms |
|---|---|
| Up to 12% | 0.1 to 0.4 |
| 16 to 32% | 0.3 to 1.3 |
| 48 to 65%, the machines that came last | 2.0 to 3.8 |

## Options

| option | verdict |
|---|---|
| Use the late shard's last preview | Not built, for the loss. It also needs a new argument for P2, since that preview may lack the reader's saved steps |
| Send the hints to a backup too | Not built. It doubles the upload that every wave waits for |
| Time each primary's previews | Not built. A shard with more of the tower is late on any machine, and a machine with no primary could never show that it is well |
| Read the kernel's count of stolen time | Not built. It misses a neighbour on the same kernel |
| **Compare how late each machine's sleeper wakes** | Built (a245e8b1), and removed. Replicas report that already |

Under that rule a machine stutters if its sleeper, over the last few seconds, is twice as late as the median machine's and 0.8 ms more. After three seconds of that it loses its primaries and its reads.

The backup that takes over then has two primaries. Where links bind, that could cost more than the stutter, so the rule holds only while replicas wait for their links under a tenth of the time. In the race they waited 1 to 2%.
It also needs eight machines. The coordinator stays where it is, since a takeover pauses the job.

## Why it was removed

On 64 servers it never settled. It moved a primary 24 times in one job of 105 s, 13 of them with no load, and one shard's three times in 40 s. Our traces had covered 10 s, and over longer times the late machines change.
In races of 400 workers the clock took 118, 109, 131, 138 and 143 ms with 0, 4, 6, 12 and 23 moves. Noisy machines would cause both, and we have no pair with the rule off. So nothing showed a gain, and each move abandons a round.

[Late shards](late-shards.md) has what we did instead. Another try should move primaries between rounds, only while waves wait for them, and bring none home in a pass. It needs paired runs on one set of machines.
