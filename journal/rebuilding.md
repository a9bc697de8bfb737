# Rebuilding a replica under load

## The problem

While one of three replicas is rebuilt, the other two are both needed for every round, so whatever slows the one
that lends its image slows the job. `benchmarks/wide rebuild` wipes a backup of a 4 GB shard that takes 84 MB/s.
On a busy machine, one run needed a second image and another stalled the job for 21 s.

We reproduced the second image at once, with disk durability on four cores. We never saw the 21 s again: old code
on one core had gaps of 2.2 s at most. Reading found two ways to stall, and both are closed.

## Why a second image was needed

| suspect | verdict |
|---|---|
| The lender is released too early | No: only once nothing was missing |
| The lender's limit on kept rounds | No: 8 GB is 95 s of this load |
| **One fetch goes unanswered** | Yes. A replica ignored a fetch while anything was queued for the asker, and the primary went on queueing new rounds that the asker could not use. The retry went to the third replica, which had kept nothing and said so, and one refusal started a new image |
| The image expires | Possible: rounds were kept only with the image, for 60 s after its last piece was sent, and saving 4 GB can take longer |
| Catching up is throttled | Possible: once its queue was full, a replica waited as if for a round in flight, 0.8 s at the design load, which held it to about the job's own rate |

Now a replica keeps rounds for each straggler from the version that it last asked for, and sends it nothing else.
The straggler says every second that it is still there, and takes an image only once every peer has refused or
stayed silent. We thought of having the newcomer collect the new rounds itself while it downloads. That moves the
memory off the lender, but one lost round needs the lender's copy anyway, so it would be a second mechanism.

## How it could stall the job

- **A replica that was far behind counted as caught up,** since it had once reached its floor. If the other two
  fell silent for half a second it became primary, and took no slice. In the simulator, with every server paused at
  random for up to 0.9 s during a slow rebuild, the longest gap of 200 runs had a median of 2.9 s and a maximum of
  5.6 s. Now it has 1.1 s and 2.8 s.
- **The lender froze pages.** A round of 80,000 scattered rows touches most of the shard's 64 KB pages, so the
  first round after a freeze copied gigabytes under the tables' lock. The same happened at every snapshot. Dropping
  the image then freed them under the state machine's mutex, with no heartbeat meanwhile.

| while an image is alive | copied by one such round, by arithmetic | verdict |
|---|---|---|
| Copy 64 KB pages | 2.8 GB | Until 9b373e9 |
| Copy 4 KB pages | 320 MB | Not built: a million pages to freeze, and up to a tenth of each wasted |
| **Copy single rows** | 42 MB | Chosen. It costs a lock that the image's readers share with the round |

Old (562b755) and new (d6cb501), one run each, with the whole cluster held to a few cores of a shared machine:

| | images | until rebuilt | goodput | longest gap | lender's peak memory |
|---|---|---|---|---|---|
| Disk, 4 cores: old | 2 | 41 s | 91% | 0.46 s | 11.2 GB |
| new | 1 | 12 s | 98% | 0.31 s | 6.3 GB |
| Memory, twice the load, 2 cores: old | 1 | 39 s | 69% | 0.48 s | 12.5 GB |
| new | 1 | 15 s | 92% | 0.22 s | 10.9 GB |

## The runs of release 0.1.0

*The code that this describes is in commit 9320f38 only. It was never released.*


`benchmarks/wide rebuild` with `memory` durability, three runs side by side on one machine of 32 cores. The replica caught up 8.8, 8.9 and 12.7 s after its
restart, each time with one image. The job's longest gap, with steps of 0.25 s, was 0.31, 0.28 and 0.29 s. The largest replica peaked at 6.3, 6.4 and 7.3 GB.
