# A mutant of the cut-worker rule was no longer caught

**Found by** a run of all mutants. Nothing failed when workers that are parked and out of items did not count as well.

**Cause.** The story cuts a worker at 24 moments, and after changes to timing none of them had the others parked.

**Fix.** It tries 160, of which 13 fail without the rule.

A second reader compared the two versions. The body and its limits are the same, and the first 24 cases are the old ones, so the new test is at least as strict.

A second mutant went uncaught: that a record still vouches when a replica has passed it (`roll_call.cc`). That check was untested, and is not redundant. It is the only guard when etcd is
put back without a restart, as with its machines' memory, and it works only if a replica's snapshot or log shows a later commit.
`UnprovedRecord.OneThatAReplicaHasPassedIsBehindWhateverEtcdSays` loses steps without it.
