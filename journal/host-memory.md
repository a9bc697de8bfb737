# A workers' host's memory

## The problem

[At full size](full-size.md) a host of 16 workers took 11 GB, where version 0.7 took 3.5 to 6. One such host shows it on one machine:

```sh
paceline bench tallowmere-full --workers 16 --set shards=8 --set durability=memory \
    --set hosts.servers=4 --set hosts.workers=1 --set hosts.mbit=1200 --set warmup=10 --seconds 30
```

Resident sizes mislead here, since the aggregator maps every worker's shared memory: 2 of its 4.2 GB were theirs. So we added up each process's anonymous pages and page tables,
and counted each shared file once. That gave 10.5 GB after 43 s, and it was still growing. Version 0.7, with exact steps and no previews, stayed at 5.3 GB.

## Where it went

Little of it was in use. A worker's buffers never held over 99 MB at once, but its pool had 322: one idle block each of 7.5, 8, 10, 13, 18, 26, 28, 30, 32, 36, 40 and 44 MB.
Both the pool and the shared memory sorted blocks into classes by size, and each class kept its own peak. In 0.7 a job's sizes were fixed. With previews they wander,
as the share of hot rows does.

| each on top of the last, one run, GB | shared | private | together |
|---|---|---|---|
| Before | 4.6 | 5.8 | 10.5 |
| Free ranges of shared memory join | 2.6 | 6.0 | 8.6 |
| So do the pool's, from 32 KB | 2.7 | 3.1 | 5.8 |
| A worker widens only the rows of a preview that it reads | 2.8 | 1.9 | **4.7** |
| The same with exact steps and no previews | 2.5 | 1.4 | 3.9 |

## What we did not do

| option | why not |
|---|---|
| Give shared memory back | The seal that keeps neighbours from writing to it also forbids holes |
| A smaller allowance of idle memory than 512 MB | A step's reads and pushes would release each other's blocks, and fault them in again |
| Release blocks that have been idle for seconds | It bounds nothing while sizes wander quickly, and splits the servers' huge pages |
| An allocator from a library | Those for a given range keep their lists inside it. So they touch what is free, and cannot have it released |

What is left is mostly needed. A worker keeps each unsaved step, 33 MB here, and had three at most. A fourth, as in a failover, adds 0.5 GB to the host.
We have not run the full size again.
