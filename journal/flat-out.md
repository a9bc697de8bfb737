# What limits the flat-out loads

We set out to match ps-lite on `sparse` and `small` over limited links, to mend `dense`, and to cut the servers' page faults. One small change came of it, and the rest is limits.
Unless it says otherwise, each figure is one run on a quiet 32-core machine.

## What the links allow

Six servers on 1 Gbit/s take in 714 MB/s. Each step comes once, as part of its host's sum, and twice more as part of a round's. We drew the loads' keys to see how many of their rows a sum keeps.

| | of 8 steps | of 64 | of 128 | steps a second, at one clock a round | at two | ps-lite, with one copy |
|---|---|---|---|---|---|---|
| `small` | 73% | 49% | 41% | 3,060 | 3,350 | 4,608 |
| `sparse` | 66% | 36% | 27% | 15.5 | 17.8 | 17.7 |

A window of four steps allows two clocks a round on average, unless the links idle. So exact `small` cannot pass 0.73 of ps-lite, and `sparse` matches it only if the links never rest.
The workers' links are about a quarter full. Summing across hosts on those would allow 0.93 on `small`, and was not built.

We ran both in network namespaces, with 64 workers on 8 hosts, links of 250 Mbit/s, BBR and no disk, and `sparse` at a sixteenth of its size. Scaled to 1 Gbit/s, `small` has 0.56 of
ps-lite's rate and `sparse` 0.74. With `bits=8`, `sparse` does 175 steps a second against 52, in each of three runs, which scales to 2.5. None of this was run on separate machines.
At their full sizes on 1 Gbit/s, still in namespaces, [three runs each](figures-up-to-0.9.0.md#over-limited-links) gave 0.55, 0.60 to 0.75, and 2.7 to 2.8. The busiest link was 73 to 84% full.

Sending keys only once was not built. Replies have none, and a packed key is 3 of a pushed row's 67 bytes in `small`, and of 259 in `sparse`. That is under 2% of what a server takes in.

## Fuller rounds

Version 0.8 did 342 to 374 steps a second on `dense`, and 0.7 did 371 to 395, in six runs each. Both wrote as many bytes, and the workers of 0.8 took less CPU.
A round takes 70 ms of disk whatever it holds, so 0.8's rounds hold fewer steps: 26 to 28 of the 32 that the window allows. We found [the cause](#one-thread-for-a-hosts-pushes) only later.

So we held a round until it had half of the unsaved steps, if commits take longer than steps (1f7ca79f).

| steps a second | as it is | held for up to 1.3 commits | for up to 2 |
|---|---|---|---|
| `dense` | 378, 371, 384 | 409, 416, 410 | 411, 403, 368 |
| `small` | 7,020, 6,870, 6,770 | Not run | 5,210, 5,920, 5,890 |
| `small` over links | 654, 642, 648 | Not run | 614, 626, 621 |
| `sparse` over links | 52, 52, 52 | Not run | 48, 48, 48 |

The links fell from 78% full to about 71%, which is more than the saved bytes gave back. In the simulator, a fleet with one laggard lost up to 7%. One earlier run had shown a gain of 14% on `sparse`, which was noise. We removed the rule.
Prefetched reads, and turns that do not yield to a delta, gained nothing over links either, in one run each.

## One thread for a host's pushes

The disk hid most of that loss. With `memory` durability, on a busy machine, `dense` did 357 and 322 steps a second against 0.7's 465 and 454. A trace showed that a transfer of 40 MB took 20 ms alone, and 60 beside two others,
as if they took turns on one core. They did. An aggregator starts three more network threads, which got only the connections opened after that. But a worker of 0.8 greets every primary when it joins, before it knows that it will sum for its host.
So all of the host's pushes and previews stayed on the first thread.

| option | verdict |
|---|---|
| Four threads in every worker | Not built. It adds 12,000 idle threads to a packed fleet of 4,000 |
| Dial again | Not built. A broken connection counts against its replica |
| **Open connections move to the new threads** | Kept. It also serves a worker that takes over as aggregator, which 0.7 did not |

In memory, `dense` then did 619 and 642 against 0.7's 635 and 595. With logs it did 414, 363 and 388 against 413, 398 and 396, on a disk that slowed from run to run. So a loss of a few percent there is neither shown nor ruled out.

## Page faults

They took 30 to 49% of the servers' CPU in `sparse`, and we suspected that the pool gave memory back and took it again. Counting its blocks showed otherwise: of the 1,279 MB that a primary took in 20 s,
1,218 were still backed and 37 idle. It is the first touch of staged slices, kept rounds and new rows, already in huge pages. That costs some 4 CPU-seconds a GB on our busy virtual machine, and a run of 10 s is all growth.
No other allocator could spare it, so we tried none.

With logs, `sparse` is bound by the one disk: it did 32 steps a second after a warm-up of 2 s, 11 after 14 s, and 80 in memory. We did not trace why the disk slows down.

## Threads

A host's cores were divided among all shards with a replica there, so on four cores a lone primary had one thread. They are now divided among the primaries.
`sparse` in memory did 67 steps a second with one thread of each kind, and 80 with four, where cores were spare.

## Threads that do not preempt

A wave wakes hundreds of threads, and each may push aside the one that is waking them. All of `tallowmere-small` under `chrt --batch` had 83.0% against 80.7%, so we gave that policy to our own threads.

| goodput, % | as it is | the replicas' threads | those of all nodes and of the library |
|---|---|---|---|
| `tallowmere-small` with previews | 81.6, 81.7, 83.0 | 81.5, 82.5, 80.6 | 82.4, 81.9, 82.5 |
| `quick` at 25 Gbit/s | 66.5, 65.1, 65.5 | Not run | 66.9, 66.7, 66.3 |

That is a point at most, with compute that sleeps. Beside real compute, an answer would wait for the end of a time slice, so we left it out. A lower priority for summing and logging changed nothing.
