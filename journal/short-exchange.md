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
