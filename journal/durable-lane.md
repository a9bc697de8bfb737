# Where the durable lane's links idle

## The problem

With exact steps the links of `miniature` allow a goodput of 27%. In each clock a workers' host sends and receives about 15 MB. A server sends 9 MB of rows, and two copies of
a delta of 3.3 MB. The aim was 22%, and **we did not reach it**. This page has what we tried. Only [a wider bound](auto-mode.md) gained more than the noise.

## What a trace showed

We logged each round's seal, sums, arrivals and commit, and each host's transfers. The machine was shared, at a load average of 50 to 800, and each figure is from one run of 14 to 20 s.
Rounds take over a second, so a figure is good to about a tenth.

| guess | finding | so |
|---|---|---|
| A delta should leave while it is summed | The sum takes 10 to 50 ms of a round of 800 to 1,200, since primaries sum ahead | Not built |
| A delta should be chained through the backups | Every server is a primary and two backups, so each link carries the same bytes either way. The second copy comes 100 to 200 ms after the first | Not built |
| Rounds should overlap | From the last shard's first copy to the commit takes about 10 ms. More rounds mean more bytes: a tenth of a clock's steps make a quarter of its delta | Not built, as [before](overlapping-rounds.md) |
| The bound is too tight for the lane | At about half of the commits the whole fleet stood at the gate | `auto` |

## What we tried

Half of `miniature` (80 workers, 5 hosts, 8 shards) with exact steps, previews and early rows. Its deltas weigh more, so its links allow about 23%.

| | goodput | servers' links, outward |
|---|---|---|
| Bound 3 | 13.0% | 59% |
| `auto` | 16.4% | 69% |
| That, and no round of under half the fleet while a wave uploads | 15.7% | 67% |
| `auto`, and rounds of 1.3 clocks | 16.4% | 66% |
| That, with six transfers a client in place of three, and pushes that do not yield to deltas | 14.8% | 61% |
| Bound 8 | 16.5% | 68% |
| That, with six transfers | 17.5% | 69% |
| Bound 8 and a window of 8 | 18.1% | 69% |
| That, with six transfers and no yielding | 18.3% | 78% |

Longer rounds saved delta bytes, and spent the bound. With no quorum at all, and before hosts sent one sum a wave, the whole `miniature` had 12.3%. Six transfers gave 13.6%, no yielding 12.3%, and eight turns
at both ends with no yielding 14.0%. So more turns may be worth 5 to 10%. But few turns are what keeps short queues from overflowing under BBR ([flow control](flow-control.md)), and we could not run those loads again. None of these was kept.

## What is left

A host's download runs for 70 to 85% of the time and its upload for 65 to 80%, each at about two thirds of its link while it runs. With both ends nearly full, transfers meet at random on one server while another idles.
A schedule that pairs hosts with servers might mend that. A worker also fetches only one step ahead, so its link rests while it waits for its wave.

The slowest shard's first copy takes 1.2 to 1.5 times the median's here, against 2.8 times on real machines. These hosts are all alike, so moving primaries off slow ones could not be tried, and was not built.
