# A short exchange

## The problem

With steps of 48 ms, the time between a worker's push and its next compute decides the pace. `quick` had 27% goodput, and 53% on links of 25 Gbit/s.
The goals were 60 and 75%.

## Measuring without a quiet machine

`quick` wants 20 idle cores. Our machine had a load of 50 to 400 on 32, and a second one waited for its cores twice as long as it ran. There a wave on fast links took
448 and 257 ms, where a quiet machine gives about 90. The second spent 34% of it on the read of the rows, 25% more on the preview, and 6% at the gate. A primary made
1.45 previews for each wave.

So we slowed the model eightfold, which leaves the links and the protocol as they are and divides the machine's noise by eight:

```sh
paceline bench quick --set step_seconds=0.384 --set hosts.mbit=200 --set hosts.queue_ms=160 \
  --set slow.seconds=24 --set warmup=10 --set seconds=16
```

It divides the true cost of the CPU by eight too, so **its goodput is no measurement of `quick`**. Each process wrote the time of each hop to a file. All figures below are from
this model, with [rounding](rounding.md), early rows and steps in two parts, and times are divided by eight again. Each is one run of about 20 waves, at a load of over 150.

## Where a wave goes

The servers' links set the floor. Each takes in 12 hints of 272 KB, and only then can it send 12 previews, of 296 KB. It may lack a tenth of the steps, so 11 hints are enough.

| ms | whole previews | differences | floor, with differences |
|---|---|---|---|
| From the release until a primary has enough hints | 24.0 | 21.9; 22.6 | 15.0 |
| The wait for the apply lane, and the making | 2.1 | 1.2; 1.5 | |
| Until a relay has every shard's part | 20.7 | 13.3; 13.3 | 10.1 |
| Compute, the push, and the quorum's last worker | 56.8 | 57.2; 51.6 | 48 |
| A wave | 103.6 | 93.7; 89.1 | 73.1 |
| Goodput | 47.3% | 51.4; 52.5% | About 63% |
| Steps that made their wave | 83% | 84; 84% | |
| Reads with no preview; with a late shard | 0.7%; 0 | 0.4%; 0 | |

## What we changed

**A preview's towers go as differences from the last one.** Rounding a tower's gradients to 8 bits costs loss. But a preview is weights in bfloat16, and the host has
those of the last wave. We trained a network of 350,000 weights with Adam, and counted the weights whose 16 bits, as an integer, moved too far in one step:

| rate | beyond a byte, at steps 2, 10, 30 and 100 | beyond four bits |
|---|---|---|
| 0.001 | 1.7, 0.9, 0.5, 0.4% | 29, 14, 9, 7% |
| 0.004 | 6.7, 3.0, 1.2, 1.0% | 83, 43, 19, 15% |
| 0.01 | 20, 5.6, 0.9, 0.6% | 97, 69, 15, 10% |

So a weight takes one byte, and those that moved further follow in full. No bit changes, so it needs no test of the loss. A shard's preview fell from 296 to 168 KB,
and its download by 7.4 ms. The benchmark's weights move more evenly than trained ones, which would take about 2% more bytes.
In `miniature` most of a preview is hot rows, and it fell only from 37 to 33 KB. Those runs were too noisy to time, and 3 to 20% of their reads had a late shard.

**A preview overtakes bulk answers** on its connection, and urgent frames may have 1 MB, so that a hint of `quick` is one too. This gained nothing that we could see:
the second run with differences is without it. The contention is between a server's connections, and not within one. We kept it for rows that are fetched beside the exchange, and did not measure that case.

**A late step is sealed though the fleet has gone idle.** This was a bug. Such a step waited for two median laps, but a lap under way counts with its time so far, so the
limit grew faster than the wait. With the other workers paused, a step was still unsaved after 12 s. It now takes 0.5 s.

## What we removed

**A deadline for the last hints** (47014213). A worker whose hints are lost costs every wave a primary's whole patience, which is half of a step and its commit. So we gave the last quarter
of a wave's steps three times as long as the others took. We wrote it for a story in which the fleet kept 0.44 of its pace, and believed that it had mended that story. Its mutant survived, and showed that
the story had 0.61 without it by then. With it the pace was 0.78. But it helps only under that fault, and anywhere else it can only leave steps out of a preview, whose cost in loss we had not measured.
The runs above had it. Their previews lacked 5 or 6 steps of 78, which is the tenth that is never waited for.

## What we did not build

| idea | why not |
|---|---|
| Summing hints as they come, and keeping earlier waves' results | We expected the making to be a large part. It takes 2.1 ms of CPU: 0.4 to sum, 0.8 to copy, 0.6 in the optimizers and 0.2 to count votes. Hints share a link, so they also end together |
| Asking for a preview before the release | The request travels beside the hints, and is there about 20 ms too early as it is |
| Widening once for a host | A worker needs about 1 ms for it, with its hot rows, on a core that is idle then |
| Four bits for a difference | About 3 ms more. A tenth of the weights would take the slow path, which we estimate costs more than it saves on fast links |
| Serving hosts in turn, so that early ones upload while late ones compute | At most 7 ms by arithmetic. Each change of turn idles the link for a round trip, and the early hosts' cold rows would meet the late ones' hints |
| Streaming the tower in chunks | **The largest gain left**, up to 8 ms. A shard's stripe is one page here, and sums, optimizers and staging all work on whole pages. It did not fit the time |

Nothing here shortens a wave on fast links, or in `tallowmere-small`. Both are bound by the cores, and we could measure neither.

## A question for many machines

In the race with 400 workers a step spends 45 to 90 ms in its reads, and the bytes explain about 35. One machine cannot show where the rest goes, since a wave's workers all want a core at once.
So: **which hop holds that time, with a core for each worker and real compute?** Half of the race, 200 workers and 8 servers, has the same load on each link.

## The answer

Each process wrote the time of each hop. We lined up the machines' clocks by taking the quickest message from the coordinator to need 1 ms. The figures are medians, in ms after the release, of one run each.
`quick` ran at its true speed on a quiet machine of 32 cores, at 21c6a163. The race is DCN, a little later, on virtual machines that lost up to 29% of their cores to others and whose traffic costs cores.

| | `quick` | on 25 Gbit/s | the race |
|---|---|---|---|
| A worker pushes | -9 | -8 | -19 |
| Its host's sum is ready | 4 | 4 | 3 |
| A primary has enough hints | 22 | 8 | 16 |
| It sends the preview | 26 | 11 | 25 |
| A relay has that part | 37 | 12 | 30 |
| It has all parts | 41 | 14 | 48 |
| The worker computes | 43 | 18 | 48 |
| A wave | 103 | 75 | 111 |

**In the race the largest part is the wait for the slowest shard**, about 20 ms. It was mostly the same one or two. In one run those were the two servers that lost most of their cores. In two others it was the one on the active coordinator's machine,
which sends a view to every worker just as its primary should make the preview. The making took 6 ms, and not the 2 that we had measured under Adam, because Shampoo ran again for each uncommitted wave.

## What we changed then

**A preview is prepared while its hints travel.** The earlier waves are applied to the towers when the wave is named, and each wave's sum is kept. Keeping the sums alone was our first try, and took the making only from 6.8 to 6.2 ms.

**A relay copies each part to shared memory as it comes, in one piece.** It had copied hundreds of pieces after the last part, for about 2 ms by a profile. We did not time this by itself.

**We tried previewing a wave of 64 steps or more from its first 60%**, scaled up (commit b474711d). This is not a smaller quorum: no step becomes late, and the next preview has them all. The error is noise in one update. Tables that reduce by sum must then be scaled too.
A sample's norm is larger than the whole's, so its clip takes that extra noise out. The two numbers were not tuned. A sample of 30% gave `quick` about a point more than one of 50%, and we did not test its loss.

In the race we switched the preparation every 16 waves and the sample every 8, in one run. A cell has 40 to 48 waves, so its mean is good to about 4 ms.

| ms of a wave: mean, median | nine tenths of the hints | a sample |
|---|---|---|
| Not prepared | 127, 120 | 124, 118 |
| Prepared | 116, 117 | 117, 109 |

| seeds 1, 2, 3, for 200 clocks | nine tenths | a sample |
|---|---|---|
| Thousand examples a second | 979, 867, 985 | 1,038, 784, 963 |
| Final loss | 0.48213, 0.48283, 0.48245 | 0.48238, 0.48259, 0.48258 |
| Commits that were clipped, after clock 50 | 15, 15, 11 | 9, 15, 15 |

So the sample costs no loss on DCN, and **gains nothing that we could measure in the race**, whose links are not full. We kept it at first for a point in `quick`, and then took it out: it made a preview of a sum table an estimate, where the promises allow only whole steps. The race at db6042d7 still had it. In these runs the race drew each batch twice.

`quick` ran under `mode auto` on the quiet machine, three times in turn, with switches in one build of b474711d:

| goodput, % | neither | prepared | and sampled | goal |
|---|---|---|---|---|
| `quick` | 51.0, 54.4, 55.1 | 54.9, 55.1, 54.3 | 56.0, 55.3, 55.7 | 60 |
| On 25 Gbit/s | 69.2, 68.6, 69.3 | Not run | 71.2, 70.9, 70.8 | 75 |

**Both goals are missed, and most of the rise from 47 and 64% is not from these two changes.** By then [rests waited for the preview](durable-lane.md), and the benchmark drew its keys inside its compute, where they had taken
6 ms of all cores in each exchange. Before those, a sample of half had gained 3 to 4 points. Now the sample gains about one. A wave takes 86 ms, of which 29 lie after the release, and 13 of those in the download.

## Still not built

| idea | why not |
|---|---|
| One release for each host, which its aggregator passes on | **The next thing to try.** With 200 workers the views take 4 to 8 ms to make, and the last tenth arrive after 15 to 33 ms. We found it too late for a change of protocol |
| A backup as a hedge for the slowest shard | It needs the hints too, which doubles the upload that every wave waits for |
| Making previews off the apply lane | We expected much of it, since a tenth of them waited 17 ms. But those were the ones made again just after a commit. A wave's first waits 1 to 3 ms on average |
| Previews that are pushed | The request arrives while the hints are still coming |
| A preview before the release, from the hosts that are first | It would hide the wait for the quorum. But laps, late steps and rides are all counted from the release |
| Towers in chunks | The sample let the download overlap the last 40% of the upload, and gained only a point |

## The limit that remains

We traced the three loads again at ef0f82f4, on a quiet machine of 32 cores. `quick` ran under `mode auto`, twice for each link, and the table has the second runs. `tallowmere-small` ran once, with previews.
Times are medians, in ms after the release.

| | `quick` | on 25 Gbit/s | `tallowmere-small` |
|---|---|---|---|
| A worker pushes | -7.8 | -6.7 | -18 |
| Its host closes the sum | -0.6 | -0.6 | 1 |
| The worker hears of the release; nine tenths have | 2.6; 5.2 | 2.0; 3.7 | 19; 36 |
| The host's sum is ready | 3.0 | 2.4 | 8 |
| A primary has enough hints | 16.0 | 5.4 | 22 |
| It sends the preview | 18.6 | 8.0 | 23 |
| A relay has all parts | 29.5 | 11.0 | 33 |
| The worker computes | 31.9 | 13.7 | 41 |
| A wave | 89 | 69 | 397 |
| Its floor: compute, and the bytes on a server's link | 73 | 50 | 333 |
| The wave that the goal needs | 80 | 64 | 386 |
| Goodput, % | 53.2, 54.1 | 68.7, 69.8 | 82.8 |
| Goal | 60 | 75 | 85 |

**All three goals are missed.** In `quick` no single hop holds the gap. The links take what the floor says. The other 16 to 19 ms are a push of 1.7, the quorum's wait of 4, the host's sum of 3, the making of 2.5,
2.5 from the relay to the compute, and the wakes between them. The goal needs over half of that gone, or fewer bytes. In the first run commits fell 7 ms before the release, and a tenth of the previews then began about 14 ms late, behind that round's apply.

`tallowmere-small` needs 11 ms. Its largest part is the release, since a host that lacks a worker closes its sum only when it hears of that, and 800 views take 36 ms to arrive. With no log on disk it had 84.3%.

We wrote two changes for these, **did not time either on a quiet machine, and so left both out**:

| change | what it may gain, from the trace |
|---|---|
| One release for each host. A beat names the worker's relay, the coordinator sends that relay the quorum's part of each view, and the relay passes it on. A lost one is made good by the answer to the next beat | About 10 ms in `tallowmere-small`, 1 to 2 in `quick`, and part of the race's wait for its slowest shard |
| A primary sums hints after each 256 KB, and not only at a wave's start and end | Under 1 ms |

They also showed that two stories pass only under some timings, with or without the first change. `DoesNotStandForThePartOfAWaveThatHasCommitted` failed under 8 of 25, and we did not find out why.
`KeepsNoStepThatWouldCloseTheGate` failed in 5 runs of 50. Its laggard, five times slower, probably ends before the others are at the gate, and may then ride. At seven times, all 50 passed.
