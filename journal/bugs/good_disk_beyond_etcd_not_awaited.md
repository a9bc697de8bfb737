# A good disk outside etcd's three was not awaited

**Found by** an independent test of recovery on several hosts. It is also the way to lose steps that an earlier note knew of and did not name.

**How it showed.** Of four machines, etcd's three came back from a power cut with old disks, and the fourth was late. The job went on
by itself, and read 10 of 50 acknowledged steps. An operator's own etcd that was restored from a backup did the same beside two old replicas.

**Cause.** A recovery trusted the commit record unless a replica that had answered was ahead of it.

**Fix.** The record vouches only while it is proved, and is otherwise a floor (`coordinator/roll_call`).

| proof | why it holds |
|---|---|
| The commit was made in etcd's present life | A life ends whenever etcd starts from its disks. Each commit records it |
| A majority of a shard are witnesses | Every commit had the vote of one of them, and a process that has not stopped has forgotten none |
| Every server has answered | The one good disk is among them |

A witness must have applied a commit of the coordinator that confirmed it. Reaching its floor is not enough: under an old record, the round
that the coordinator inherited lies above the floor, and may have been acknowledged.

A holder that sleeps while another runs the job, and wakes to an etcd that was put back to its own last write, would confirm old disks with no
recovery at all. So it recovers again when the life changes, or on an operator's etcd when it could not write for 2.5 s.

**Wrong guesses.** We first had every recovery wait until each shard showed the last commit. A story showed that the only copy may be cut from the only
coordinator, and still supply its peers, so under a proved record it does not wait. The search found that a holder which is cut from an idle spare
waited for ever: the record now names the awaited server, and a standby that hears it takes over.

**Cost.** After a power cut the job waits for every server, where it waited for etcd's three machines, and for 0.65 s after its coordinator starts. With an
operator's etcd, a change of coordinator waits for a dead replica if another of that shard has just restarted.

**Tests.** The script of this name, and `tests/sim/unproved_record_test.cc`. The search now draws an old record beside a lost disk, and an operator's etcd.
