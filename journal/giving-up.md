# What a job has gone on without

Recovery's rules held, but what followed a `go-on` or a start from old disks did not. This is the account of those bugs.

## Clients of the abandoned history

A coordinator ignored a beat whose version was above its own, so that worker was never told, and made the standbys take over in turn.
Worse, a job that goes on from less uses versions, member numbers and the keys of sums again, and nothing that a client sent said which history it meant.

Every message of a client now names its latest version and that version's term (`client/fenced_host.h`). Coordinators, replicas and neighbours act
on none whose term is not theirs at that version (`ledger/fence.h`). A field in each kind of message would have left the next kind open.
The coordinator answers with its terms, but only once etcd and a shard have confirmed that it still leads, since to a deposed one everybody seems ahead.

It costs about 15 bytes a message. Just after a change of coordinator, a neighbour that has yet to see it drops a message, which is sent again.

## An idle history that passed for a changed one

The ledger listed 64 terms. Once an idle job had used them up, it could not show that it had saved nothing since the parting. It now keeps the term of its last change,
and marks those that it drops after it as a gap (rules 9). Keeping them all would have unbounded the ledger. A gap holds no change, so a copy whose last change falls into one is of another history.

## The last round

A commit reached the log only with the next round, so after a crash the last step looked as if it had never been acknowledged. There are two fixes.

- A replica logs the commit by itself if no round has followed within 100 ms. A slow job so pays one more small sync a round, off its path.
- A term says whether its recovery had no proof of the last commit. A replica sets aside logged steps that such a term passed over, unless its own log shows that it answered that recovery.

Setting aside every logged round that the job lacks would be unsafe. After a plain power cut all of one shard's replicas may hold a round that another shard lacks, and all would empty their folders at once.
The price of the rule is that a machine which was given up may set aside a round that was never acknowledged, and copy its shard afresh.
If the job has saved nothing since, such a disk [claims its round, and wins](bugs/disk_cut_off_at_its_last_commit_does_not_win.md).

## Setting aside

A replica's folder may be a mount point, so it cannot be renamed. Its files move into `setting-aside-*`, whose existence says that all must go. A start finishes that move, and one rename completes it.

## Naming a machine

`go-on` refused a machine if any of its nodes answered. It now refuses only if all do, and the coordinator still waits for each named server that can answer.
One whose disk has hung for 10 s cannot. A host that cannot read its etcd folder publishes no standing, and so counts as silent.
If the job runs as soon as etcd does, the running coordinator records whom the operator named, and the command waits for that round.

A first version took an etcd member that waits for the others for a lost one, and so accepted a healthy machine. `tests/deploy/old_disks` caught that.

## When every disk is old

Two parts of this limit could be mended. A server without a slot was never sent the job's terms, so a later disk on a spare that the old disks do not know won only by luck.
It now compares like any other, whichever job file lists it. And a client that has seen more now leaves an event, so the operator learns of the loss.

The rest cannot be. Take two runs. In one the power fails at version 10. In the other the disks are copied at version 10, the job goes on, and the copies are put back.
Every server reads the same bytes and hears the same peers in both, so it acts alike, and in the first it must go on. A silent spare that no remaining disk or job file names changes nothing in that.
A mark in the job's folder goes back with the machine. Asking the operator after each power cut only passes on a question that nobody can check.
A live worker does know, and could be made to stop the job. That was not built, since any worker's credentials could then stop a job.
