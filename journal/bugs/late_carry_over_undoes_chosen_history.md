# A late host put back the record that `go-on` had given up

**Found by** a review of the recovery. After `go-on` had chosen a history, the job could be waiting for that choice again.

**Cause.** A host raises etcd's record to its own until the job has committed in that etcd. A record that a recovery had lowered on purpose
looked like one that was behind.

**Fix.** An amended record names the round that it replaced, until the next commit, and ranks as that round. A record that is higher still is news, and is carried over.

**Not chosen.** Counting an amended record as settled. Most amendments only restore what etcd forgot, and a later disk may know more.

**Test.** `UnprovedRecord.ALateHostDoesNotPutBack...`. From outside, nothing holds the job between the amendment and its first commit, so there is no script.
