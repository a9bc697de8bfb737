# The run at full size

## The question

Version 0.7.0 saved 206 steps a second with the customer's job, of the 2,400 that they need. [The scale models](scale-models.md) say that 0.8.0 should be four times as quick.
But they have a twenty-fourth of the bytes, no TLS, no disks and hosts that are all alike. So they cannot say whether a host's cores keep up with 16 steps of 40 MB, or what the slowest of 64 servers costs.

The question is: **how many steps a second do 800 workers save on 64 x 3 durable replicas with TLS, what limits them, and do the promises hold there through a change of mode and a power cut?**
The smallest cluster that answers it, and compares with the earlier run, has 50 workers' hosts of 8 cores, 64 servers of 6, and three hosts of 4 for the coordinators and etcd.

## Method

We had such a cluster twice, each time with six spare machines, and left out those with the most time stolen in 3 s of spinning. Both builds had trace points, and neither had the previews from a sample of
[the short exchange](short-exchange.md). The first cluster ran every load briefly under a bound of 8, and the second under `auto`, with the five-minute run. [Scale](figures-up-to-0.9.0.md) has that run.

One thing changed in the load since 0.7.0's figure. It used to make its next keys and gradients after its push, on top of its compute time. It now makes them within that time, as training does.
That is about 50 ms of a core for each step, so it would have changed little in 0.7.0's clock of 3.9 s.

## The answer

| steps a second | first cluster | second | goal |
|---|---|---|---|
| Skewed rows and a tower | 699, from 10 to 24 s | **1,126**, from 20 to 320 s | 800 |
| Dense | 1,531 | 1,379 | 1,700 |
| Small | 2,040 | 2,038 | 2,150 |
| Many ids, 400 workers | 573 | 620 | |

The first figure was still warming up: 45% of a host's CPU went to touching fresh pages. The second cluster had 219 and 465 in its first two spans of 10 s, and then 1,075. Shared memory is never given back, so that ends.
Every run on the second cluster, and the first cluster's skewed one, was checked and had no violation.

**Skewed rows are now limited by the links.** Bare TCP, with 300 MB up and 270 down for each host, all at once, gave the median host 138 MB/s in and 151 out. The job kept up 149 each way. A clock of 710 ms has 354 of compute, 24 to push,
22 at the gate, 178 waiting for rows and 132 for the wave and its preview. A round takes 220 ms to prepare, so the durable lane is idle for two thirds of the time.

| MB a clock, for the whole fleet | sums | keys of reads | rows | previews | deltas |
|---|---|---|---|---|---|
| Skewed | 4,731 | 541 | 4,459 | 839 | 1,353 |
| Many ids | 2,996 | 851 | 1,985 | 700 | 963 |
| Dense | 1,013 | 2 | 295 | 564 | 46 |

So what is left is in the bytes:

- A host's 16 workers need 75 MB of rows, and it fetches 89. Laggards fetch alone, and rows that a worker's own commit has changed are fetched again.
- A preview is 14 MB, and a host gets 17, since a commit can make it ask twice.
- Sending a step's keys once would save a tenth of the upload, and a fifth with many ids. The download is as full, so it was not built.

The slowest shard's delta takes 188 ms against the median's 80. That no longer holds anybody up, so reads from its peers were not built either.

**Dense misses its goal.** Its links are a quarter full, but the tower must go up and come down between two computes. The median host had its preview 121 ms after the release on the first cluster, and 137 on the second.
The quorum then waits for the hosts that got theirs late. A goal of 1,700 allows 120 ms for both. It needs the tower to come down in pieces while the rest goes up. On the second cluster the checker's own marks cost another 40 ms:
commits came so late in the compute that most workers had to read their marks again, beside the towers.

**Small misses its goal** by 20 ms a clock. The preview takes 27 ms, and the wait for the quorum 13.

## Also seen

Now and then `status` said that one to three workers reached the coordinator only through a standby. The active coordinator's machine handled 45,000 packets a second. We did not look for the cause.
