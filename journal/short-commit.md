# A shorter commit

## The problem

A 1 KB step that waited for its acknowledgement took 19 ms across machines, against 3 for a server with one copy. Quorum rounds put that
wait into every step of the main job. Each arrow is one way across the network:

```
before  worker > primary > worker > coordinator > primary > backup > coordinator > etcd (4 to 6) > replicas > coordinator > worker
               slice     receipt  ready         seal      delta    logged        swap            committed  applied       view

now     worker > coordinator > primary > backup > coordinator > etcd (4 to 6) > worker
               ready         seal      delta    logged        swap            view         (the slice goes beside "ready")
```

That is 13 to 15 crossings before and 9 to 11 now. If etcd shares the coordinator's machine, it is 9 and 5.

## What each wait was for

**Applied.** Nothing. A read names the version that it must hold, and a replica keeps it until it has that. The coordinator still lets
only two rounds be unapplied. Its second copy of the ledger went with this wait. We suspected that reads which then queue at the replicas cost
`small` its throughput, and tried holding the news back unless somebody waits: 4,430 to 4,920 steps a second, against 4,240 to 4,810. Not kept.

**The swap.** It stays. A round on a majority of every shard is found by any successor, unless one of that majority has lost its disk. Only
etcd then knows of the round (P7).

| Option | Verdict |
|---|---|
| Commit on a majority, and write the record later | One lost disk and a failed coordinator lose an acknowledged step |
| Write "round r is sealed" to etcd beside the logging | After a power cut nobody can tell a round that was never logged from one that was forgotten, so every start would need all three replicas |
| Seal the next round during the swap | [Tried before](overlapping-rounds.md). It shortens no step |
| Commit at once if every replica has logged, and else by the swap | Built in 3dceead, and removed in ba948c4 |

The last survives any one lost disk, and passed the seeds, which lose one at a time. But two disks that lose only the moments since the last
record could vote without an acknowledged round, while the third is away. We first wrote that down as a limit of P7, which was wrong: the
promise is not ours to narrow. The independent audit also saw steps acknowledged up to 41 ms after etcd had lost its majority. And recovery
needed a new rule, which needed another for a coordinator that was cut from a round's only copy.

**The receipts.** They keep a worker whose slice is lost or refused from spoiling a round for everyone. Primaries could send them to the
coordinator, which saves one crossing and costs it a message for every slice. Instead a worker that waits for a small step calls it ready
at once, and a primary holds a seal for 100 ms for a slice that is late. That saves two. It is only for fleets of up to 64, and only after
a step that met no trouble, so a worker that is cut off costs the others one round.

Four crossings would need workers to send to all three replicas, and each to sum alike. Then one round could have two deltas, which
everything else rules out.

## What it gave

Median acknowledgement of `paceline bench latency`, with 8 workers on 8 machines and 2 x 3 replicas on others. etcd was one member on the
coordinator's machine, which flatters the old commit.

| round trip | before | no "applied", no swap | no receipts either | **as kept: no "applied", no receipts** |
|---|---|---|---|---|
| 0.8 ms | 7.3 ms | 4.0 ms | | |
| 2.6 ms | 14.8 ms | 10.4 ms | | |
| 3.0 ms | 16.9, 17.8 ms | | 13.2 ms | 13.2, 13.2 ms |

The aim was half, and this is three quarters. Five crossings should take 9 ms. But one round is open at a time, and it is sealed for the first
worker that is ready, so we think that the eight split into groups that wait for each other's rounds. That would also be why removing the swap
showed no gain in the last row. Rounds that overlap, or a seal that waits a moment for the rest of a group, are what is left to try.
