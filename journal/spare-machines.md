# Spare machines

## The problem

A spare took over only replicas. In a test two of etcd's hosts were lost 48 s apart, with spares at hand. `status` said nothing after the first, and after the second the job stopped until they returned.
On spot machines the next loss always comes.

Three things stood in the way. The coordinators and etcd's members were a fixed list in the job file. The rules by which hosts [found a new etcd](hosts.md#no-member-runs-from-its-disk) count majorities of that list.
And after a power cut the job waits for every server that it knows of, replaced or not.

## Coordinators

| option | verdict |
|---|---|
| Start one on a spare when another is lost, and tell the clients | A new client has only the job file, so the file must name it beforehand anyway |
| **Spare coordinators run from the start, as standbys** | Chosen. A coordinator stores nothing, so there is nothing to take over. It works with an operator's own etcd too |

Every replica reports to every coordinator, and a client that has lost the active one calls them all. So `init` gives these roles to six hosts at most, and not to each of the customer's 64 hosts with a spare.
A running worker may have an older file than the job, so the placement also names the spare coordinators.

## Who is a member of etcd

| option | verdict |
|---|---|
| Make every spare a voter from the start | Each commit waits for a larger majority, and the job still stops once half are gone |
| Hosts agree on a list with a number, kept beside their data | A second consensus, with its own old disks |
| A key of its own in etcd | Without a majority it must be dug out of the database's pages, as the slot map is, and be matched with the record |
| A host swaps the list into the commit record | That deposes the coordinator, and races with its hundred writes a second |
| **The coordinator lists who has replaced whom in the commit record** | Chosen. A majority of the old members has logged a change before anybody acts on it, and each floor that hosts exchange already says which members it belongs to |

The founding rules are unchanged, but count the members of the highest floor. One seat changes at a time, and only while the other two vote, so an old and a new majority always have a host in common.
The successor's host removes whoever has left, joins as a learner, and is promoted. In the benchmark that took 0.7 s from its decision.

We first meant to remove the old member only once the learner had caught up. But that member's host stops it as soon as it reads the record, and a new process would begin by dialling a dead machine. Removing it first loses nothing.

Three additions were needed, each found by working through old disks:

- A founding that nobody vouches for also hears the unused spares. Three old or empty disks under the first names do not know that those were ever seated.
- A host reads its log again after it has stopped its member, and starts no founder if the members have changed since its offer. Its etcd may have voted while the host itself was paused.
- A record that is raised keeps the members of the cluster that holds it.

## Whether a replaced machine may be used again

A restart of the whole job must not wait for machines that are gone for good. It waits for a replaced server because that may have come back, taken a slot, and hold the only good copy, while all other disks are from when it was away.

| option | verdict |
|---|---|
| Keep waiting, until the operator drains it | Safe, but the first power cut after a loss needs an operator |
| Release it as `drain` does, and use it as a last resort | One good disk would no longer be enough, and nobody would have agreed to that |
| **Retire it: it gets no slot and no seat again** | Chosen. A disk that knows of the retirement is later than all that the retired one holds, and one that does not know waits for it |

It also makes late membership calls harmless, since whoever was retired may be removed at any time.

The price is that a machine which reboots for over `replace_timeout` is idle until it is added under new names. So servers are retired only in a job that has a machine with nothing but spares, only a whole machine at a time,
and only while no shard has two replicas on one host. At first a crowded zone also held it back, and a tester's job then waited after a power cut for a machine that had been replaced. In any other job a replaced replica stays a spare for its shard. A member of etcd is retired in both. For the same reason a spare that has put two members into one zone does not give way again: `status` names that zone.

## The warning

The active coordinator says when etcd or a shard has had a bare majority for 2.5 s, or no standby is left. It does so only on several hosts. `/health` still answers 200, since a probe that failed would take a second machine away.

## What it costs

`paceline bench lost-machines` loses three machines a minute apart, each with the active coordinator or etcd's leader if it can. It has 24 workers, TLS and default settings, and ran on a shared machine with a load average of 50 to 140.

| run | longest gap after each loss | dead workers | violations |
|---|---|---|---|
| 1 | 1.21, 1.12 and 0.52 s | 0 | 0 |
| 2 | 1.32, 1.15 and 0.95 s | 0 | 0 |
| 3 | 1.29, 1.29 and 0.91 s | 0 | 0 |

In the first run the replicas were replaced 33 to 34 s after each loss, of which 30 s are `replace_timeout`. It has not run on separate machines, or with large shards, whose copying would take longer.

The simulator runs the real coordinator and the real rules of the hosts over a model of Raft, which now has a set of voters for each founding. It has no learner's catching up, and its surveys are taken at one instant, so the second addition above has only a test of the rule, and none that the host reads its log again.

## Tests that changed

`init --spares` now adds coordinators and members. Six scripts look for a host without one, to move one there. They now take those entries out, and so test a job file of 0.9.0 as before. `many_hosts_cannot_talk_under_tls` expects nine coordinators.
