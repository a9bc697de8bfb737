# A shorter commit

## The problem

A 1 KB step that waited for its acknowledgement took 19 ms across machines, against 3 for a server with one copy. Quorum rounds put that
wait into every step of the main job. Each arrow is one way across the network:

```
before  worker > primary > worker > coordinator > primary > backup > coordinator > etcd (4 to 6) > replicas > coordinator > worker
               slice     receipt  ready         seal      delta    logged        swap            committed  applied       view

now     worker > coordinator > primary > backup > coordinator > worker
               ready         seal      delta    logged        view         (the slice goes beside "ready", the swap behind "view")
```

That is 13 to 15 crossings before, or 9 if etcd shares the coordinator's machine, and 5 now.

## What each wait was for

**Applied.** Nothing. A read names the version that it must hold, and a replica keeps it until it has that. The coordinator still lets
only two rounds be unapplied. Its second copy of the ledger went with this wait.

**The swap.** A round on a majority of every shard is found by any successor, unless one of that majority has lost its disk. Only etcd
then knows of the round (P7).

| Option | Verdict |
|---|---|
| Commit on a majority, and write the record later | One lost disk and a failed coordinator lose an acknowledged step |
| Write "round r is sealed" to etcd beside the logging | After a power cut nobody can tell a round that was never logged from one that was forgotten, so every start would need all three replicas |
| Seal the next round during the swap | [Tried before](overlapping-rounds.md). It shortens no step |
| **Commit at once if every replica has logged, and else by the swap** | Built. Any majority then holds the round, even with one disk lost. The two race, so a slow replica costs what it did |

Two lost disks must not deny such a round either, so recovery needs, from each shard, one replica that holds at least the recorded round.
What is left is two disks that lose only the moments since the last record while the third is away and the coordinator fails. Commits stop
0.15 s after etcd does, which bounds those moments. The first round of a generation, and any while a seat moves, wait for the swap.

The seeds found the price of that rule: a coordinator that was cut from the one such replica waited for ever. A standby that hears the
replica now takes over after 5 s. They also twice found the oracle wrong: it took the seats from an etcd that had been rolled back, and
it missed a commit that only clients heard of.

**The receipts.** They keep a worker whose slice is lost or refused from spoiling a round for everyone. Primaries could send them to the
coordinator, which saves one crossing and costs it a message for every slice. Instead a worker that waits for a small step calls it ready
at once, and a primary holds a seal for 100 ms for a slice that is late. That saves two. It is only for fleets of up to 64, and only after
a step that met no trouble, so a worker that is cut off costs the others one round.

Four crossings would need workers to send to all three replicas, and each to sum alike. Then one round could have two deltas, which
everything else rules out.

## What it gave

Median acknowledgement of `paceline bench latency`, with 8 workers on 8 machines and 2 x 3 replicas on others. etcd was one member on the
coordinator's machine, which flatters the old commit.

| round trip | before | without "applied" and the swap | without the receipts too |
|---|---|---|---|
| 0.8 ms | 7.3 ms | 4.0 ms | not run |
| 2.6 ms | 14.8 ms | 10.4 ms | not run |
