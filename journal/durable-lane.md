# Where the durable lane's links idle

## The problem

With exact steps the links of `miniature` allow a goodput of 27%. In each clock a workers' host sends and receives about 15 MB. A server sends 9 MB of rows, and two copies of
a delta of 3.3 MB. The aim was 22%, and **we did not reach it**. This page has what we tried. [A wider bound](auto-mode.md) and a calmer start brought it to 16 to 18%.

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

## The storm at the start

Later traces showed that the first 20 s of exact `miniature` were not a steady state at all. Its primaries sent 1.6 GB of previews in that time, where a clock usually has 6 MB, and a run that was measured from 8 s on had a goodput of 6.6%.
After 30 s it had 17.9%. Two faults met:

- A worker hinted every row in its first two steps with previews, so a preview was 5 MB. It now learns from its first step even if that has no urgent part, and goes by one sighting in its second. Its table of sightings also survives growth.
- A worker whose step had no urgent part fetched a preview of its own, and not its host's. That is 16 times the bytes.

With both mended, the run from 8 s on had 18.5%. We did not time them apart.

## A rest waits for the preview

In exact `scale-model` the links are two fifths full, and the exchange's bytes need 52 ms. Yet it took 104. A host sent its rest as soon as its own urgent part was in, so the quick hosts' rests filled the queues that the slow
hosts' urgent parts had to cross. A host now holds its rest until its preview has come.

On full links that pause is lost time: with a long hold, `miniature` fell from 51.0 to 44.7% under a bound of 8. So a host holds only for the part of a step that twice its usual upload leaves.
These pairs ran in turn under `auto`, on two otherwise idle VMs of 6 cores:

| goodput | at once | held |
|---|---|---|
| `scale-model`, `bits=32` | 85.9, 84.3% | 91.5, 91.5% |
| `miniature`, with rows read in 8 bits | 44.2, 42.8% | 45.6, 46.3% |

Waiting longer for the commit before a prefetch changed nothing beside it: 91.3 and 92.3% against 92.1.

## Exact steps, once more

The whole `miniature`, under a bound of 8, for 40 s on each of two such VMs. Servers' links carry 15 MB each way in a clock, so 22% needs them 80% full, and the hosts' links nearly as much.

| | goodput |
|---|---|
| As it stands | 18.0, 17.7% |
| With cubic in place of BBR; with queues of 100 ms | 18.5, 18.7%; 19.0, 19.2% |
| Six transfers a client, and pushes that do not yield to deltas | 17.7, 17.7% |
| **That, and reads that do not yield** | 19.4, 19.7% |
| That, and no round of under 0.7 of a clock while hosts upload | 19.6, 19.4%. With cubic, 21.2, 20.5% |
| That, a window of 8, and the next batch's rows asked for before this one's are read | 19.2, 20.1% |
| Eight turns at both ends, no yielding, rounds of 1.3 clocks and a window of 8 | 18.8, 19.3% |
| Sixteen turns at both ends, and no yielding | 18.7, 16.7% |

Rows from a second batch ahead keep the download busy, but are older, so more of them must be fetched again: 1.5 MB a clock in place of 0.2. Under `auto` two runs gave 17.5 and 13.4%. The second had eight false failovers, on the VM that lost most time to other tenants. The bold row also gave the default 48.8 and 47.5%.
It was not kept. More turns are what overflowed short queues under BBR on real machines, and we did not run that again.

## Fewer, larger reads

A trace showed a host's reads leaving as batches of 1, 1 and 14 workers, and we guessed that this cost a tenth of its download. We tried three rules against it, and more turns once again (45a292de).
The runs of a column shared a quiet machine of 32 cores.

| goodput, % | `miniature`, exact | rounded | `scale-model`, exact |
|---|---|---|---|
| As it stands | 16.8, 16.5 | 45.0 | 92.2, 91.0 |
| Await those who last read in the same wave | 16.6, 16.9 | 49.5 | 92.2, 89.8 |
| A batch of under half the host stays open for a sixteenth of a transfer | 16.6, 16.7 | | |
| Both | | 47.6 | 92.0 |
| Both, and such a batch also waits while another is fetched | 16.6, 16.8 | | |
| Both, and reads that do not yield to deltas | 16.6, 17.0 | 43.9 | |
| Both, two turns beside a delta, and five transfers a client | 17.5, 18.1 | | |
| A prefetch that waits for the commit more readily | | | 90.4, 91.3 |

The guess was wrong: exact `miniature` got 0.52 to 0.54 bytes for each saved under every rule. Only more turns gain, 7% here and 11% in one run of `sparse`, and they still carry the risk above. Nothing was kept.
So the measured limit is 17%, with the busiest link 62% full. In the trace a host's upload had a backlog all the time, and still moved only 5 to 9 MB/s of its link's 12.

## What is left

With both ends two thirds full, transfers meet at random on one server while another idles, and a wave waits for the unlucky hosts. A schedule that pairs hosts with servers might mend that.
