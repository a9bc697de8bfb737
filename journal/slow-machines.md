# One rule for slow machines

## The problem

Three scripts showed the comparison of [primaries' speeds](reach.md#slow-servers) failing in both directions.

| fault | what happened | why |
|---|---|---|
| None, but one shard is hot | Six healthy primaries were deposed in 45 s | A primary was allowed the others' time, scaled by bytes. The others were idle, and any multiple of zero is zero |
| A machine runs for 50 ms in every 200 | A third of the pace, for ever | Its pauses fell on small reads and pushes, which nobody timed |
| Syncs take 150 ms under etcd's leader | 29% of the pace, for ever | Nobody timed etcd, and nothing could move its lead or the coordinator |

`status` showed nothing in the last two.

## What is measured

| option | verdict |
|---|---|
| Workers time each server's answers | Not built. It is what clients feel, but a hot shard answers as late as a sick one, and it would add 64 numbers to every beat |
| Move a lead whenever commits are slow, and see | Not built. It needs no measure, but names no cause, and never rests in an overload |
| How late a node's tick is | Not built. A tick waits for the node's own lock, so a busy coordinator would look ill beside its idle standbys |
| The coordinator syncs a file beside etcd's | Not built. It need not be on that machine or disk |
| **Each node reports time and bytes for each of its tasks** | Built |

For cores the task is a thread that only sleeps, and adds up how late it wakes. For etcd it is the time of its syncs, from its own metrics page, and the time that it takes to say who leads.
Standbys get the replicas' beats too, so a successor starts with most of the verdicts. Two tasks are still timed by the active coordinator, since only it sees both their ends.

## The rule

Machines are compared, not replicas, because a hot shard slows its neighbours on the same link. A machine's time is that of its busiest node, and its bytes are the sum.
It is compared with those that have at least a quarter of its bytes, and if there are none it is hot and is not judged. That also made the exception for primaries that are short of memory needless.

Each half second gives one vote, and six more bad votes than good make a verdict. The old rule added up excess time, and needed a discount for single hiccups. Votes need none: the longest stall of a sound
connection is five of them. In `miniature` with `bits=32` and queues of 8 ms, 16 machines had 23 bad votes for their links in 40 s, and none came near a verdict.

Four first tries failed in the simulator.

| try | what happened | mend |
|---|---|---|
| One verdict for each task | A link at a hundredth is slow at pushes, then at the round, then at reads. Each had half of the votes, and the primary moved after 8 s | The three tasks of the link share a verdict |
| A bad vote also needs a mean over 5 s that is three times the others' | It was meant for the machine that is last to finish a burst, and delayed every verdict by 4 s | A machine earns that credit only while it is busy for over half of the time |
| No allowance for others' stalls | When all three machines stuttered, their phases made one look slow for seconds | Every task is allowed the time for which the others are stalled |
| Machines were met at the end of the first span | Bytes of the first half second were lost, and a slow primary looked hot | They are met at once |

A fifth showed only on real processes, on too few cores. Bytes faded over 5 s. So when a hot primary had moved for another reason, it was compared with its former machine, which still looked hot and was idle. The script for a hot shard
failed once in twelve runs, and we traced such a move in a later one. Bytes now halve with each span.

A sixth showed on a machine with too few cores for its tests, where a stuttering member was not found. A probe's share of the time cannot pass 1, so nothing could be three times as slow as peers that were a third busy.
The two probes, of cores and of etcd's answers, are now compared by their length. Either is harmless below a quarter of the time, so that a machine that is merely busy keeps its roles.

## Moving the two leads

A slow coordinator picks a fit standby, and sends it the farewell that a planned stop sends to all. So there is no new reason to take over. At first it went on writing meanwhile. On a link at a tenth, the first standby did not win the record in 2 s.
We infer that its read and swap through the slow member of etcd took longer than the gap between the holder's writes. The holder now writes nothing for 0.3 s.

It stays while the record is unproved and a replica is away, because its successor might have to wait for that replica.

A slow disk under replicas is not timed. One of three costs no pace, and a snapshot makes any disk slow for a while.

## What it gains and costs

In the scripts above, the job now has all of its pace back under the stutter and the slow disk, and `status` names the machine.

Asking three members for their metrics three times a second took an idle job of three hosts from 0.57 to 0.74 cores, together with [the relay](etcd-relay.md). A member whose disk is all but idle is now asked a fifth as often. A later run, under another load, took 0.81 cores, so that gain is unproved.

## What is left

A successor lacks the votes that its predecessor timed by itself, and in the simulator took up to 2.5 s more to reach the same verdict. Reads go back to the slow machine meanwhile.

Lost packets are not measured. With 5% of one machine's lost, the job kept 65 to 75% of its pace, and `status` showed nothing. The kernel counts retransmissions, but full links lose packets unevenly too, and we had no
run at full size to set a threshold by.

A spare does not take over a member of etcd. Hosts [found a new etcd](hosts.md#no-member-runs-from-its-disk) by a majority of the job file's members. If that list could change by itself, two machines that were
cut off and replaced in turn would be a majority of the old list, and would found a second etcd. That needs a new safety rule, so we left it.

Detectors of silence are as many as they were, and their excuses are not yet on one clock.
