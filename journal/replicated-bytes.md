# The bytes that replication costs

## The problem

Each round's sum goes to two backups and three logs. With sparse steps on capped links those two deltas are half of what a server
receives, and one of the customer's shards wrote 19 TB a day on each replica.

## How we measured

The `sparse` load at a quarter of its size, on links of 250 Mbit/s: 64 workers in 8 host groups, 6 x 3 replicas, fresh keys, no
disk, 55 s. A clock takes as long as at full size on 1 Gbit/s. Six runs shared a quiet 32-core machine. Rounds last 5 to 9 s, so a
rate is good to about a tenth. The gap is the longest without an acknowledgement.

| Option | steps a second | gap, s | Verdict |
|---|---|---|---|
| None of these | 12.8 | 7.7 | |
| Rounds that wait for saved bytes (dcea0ce) | 11.6 | 7.7 | No gain here, since the gate seals first. Kept for the disks |
| Fewer turns while a delta is in transit (1f60bfe) | 13.4 | 5.8 | Kept |
| Both | 12.9, 12.5 | 5.0, 4.4 | |
| Both, against neither, without host groups | 8.9 against 10.7 | 5.3 against 9.4 | The price of the shorter gap |
| **16 bits, deltas included** | 25.7 | 2.8 | Kept, off by default |
| Two replicas | 15.0 | 2.7 | The most that one delta's worth can give |
| A third replica that takes an image every 30 s (f5ceb55) | 14.3 | 3.8 | Removed |
| The same under Adagrad, with a backup killed | 8.1 against 12.2 | 24 against 6.7 | |

## A third replica off the commit path

It reported itself as not caught up, so the protocol's safety did not change, and it fetched the missing rounds once a peer fell
silent. It gained an eighth on an additive table. Under Adagrad an image is twice as large, and a lost backup stops the job until
the third has taken up to 30 s of rounds. It also serves no reads, and leaves no replica to spare when one is slow. Sending changed
rows alone would shrink the image, but not that stop.

Parity-coded deltas were not built. A backup that holds half of each delta cannot apply it, so there would be two copies of each row
and not three, and every commit would need all three replicas. The row for two replicas is their ceiling.

## Deltas that leave while the round fills

Not built. A row that leaves early must leave again if another step touches it, so this is the same as a shorter round. We had taken
the idle links for a delta that started late. In fact it started on time and crawled, as one stream among ten, while the workers used
up their bound. So replicas now grant one turn at a time while a delta moves. The busiest link went from 74 to 86% full to 87 to 95%.

Two clocks a round would cut the deltas by a quarter. It would also make every gap two clocks long, so we left it.

## The length of a round

Two rounds overlap about as much as the steps within one, which the coordinator knows from the bytes pushed and summed. A round waits
a second for each 64 MB that this would save a replica, up to three times its usual length and never past the gate.

The first rule waited a second for each 8 MB, and the table below is from it. That also stretched the 3 MB sums of `laggards`, whose goodput
fell from 97% to between 85 and 94%: long rounds use up the bound that laggards need. So the price is higher, and rounds stay short for 5 s
after any worker has waited at the gate. That gave 95 to 98%. With half the customer's workers, the first rule wrote 96 to 106 MB/s against 160.

| `customer-shard`, three runs each | MB/s a replica | goodput | read age | acknowledgement, p50 |
|---|---|---|---|---|
| Release 0.1.0 | 213, 212, 211 | 99% | 1.4 | 165 ms |
| Now | 124, 125, 125 | 99% | 2.1 | 216 ms |

The aim was half. Its sum is the whole shard, 38 MB, and it now makes about one round a clock, not the two in three clocks that the rule
allows. We think that the gate seals first here too.

## 16 bits

The tables' `bf16` option already rounded pushes and reads. A second option for deltas would only have offered a worse mix, so the one
switch now covers them, and with them the logs. The primary rounds each sum once, so all replicas apply the same bits.

Final log loss from `benchmarks/race run lockstep lockstep:bf16=1 --all workers=6 laggards=0 examples=1843200`, one seed:

| | DLRM, Adam | DLRM, Adagrad | DCN, Adam | DCN, Adagrad |
|---|---|---|---|---|
| float32 | 0.5295 | 0.5341 | 0.5261 | 0.5253 |
| 16 bits | 0.5287 | 0.5318 | 0.5262 | 0.5282 |

It moves by half a percent at most, in either direction, as seeds do. So there is no error feedback.
