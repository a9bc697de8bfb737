# A returning disk switched a running job to a history that it had given up

**Found by** an independent test of recovery on several hosts.

**How it showed.** A job had gone on from a backup, and saved 100 steps. One machine returned with its later disk, and the table fell from 110 to 50.

**Cause.** Histories were ordered by round id alone. A higher one was read as "etcd forgot", though generations, and so ids, were used twice.

**Fix.** Each generation's counter starts at a random number. The record and each answer carry their terms, and how many of their last rounds held nothing that a user
would miss. `coordinator/histories` sorts the copies into histories, and chooses by the table in [promises](../../docs/promises.md#lost-and-old-disks). A replica that holds
steps which the running job lacks, while the job has saved none since, objects instead of setting them aside, and the job recovers again.

Checking the coordinator's directives is not enough, since an empty replica could copy a returning one before that is checked. So each hearing begins an era, and rounds and
images pass only within one.

**Wrong guess.** At first only a directive could admit a replica to an era, which hid a shard's only copy when it was cut from the coordinator. Holding the round that a peer asks for now does too.

**Cost.** A start that meets two histories with steps of their own waits for `go-on --history`. The commit record is about 55 bytes longer.

**Tests.** The script of this name, `tests/cluster/two_histories_test.cc` and `tests/sim/histories_test.cc`.
