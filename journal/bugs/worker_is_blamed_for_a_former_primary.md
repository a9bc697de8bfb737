# A worker was blamed for a former primary

Found by `SickWorker.CutFromOnePrimaryIsServedByAnother` on a busy machine. A worker was cut from one primary, and the shard got another for its sake. 91 ms later it was declared dead, since it "cannot reach" the new one. Its pending steps were dropped.

**Cause.** A complaint stands until the worker's next beat says that the shard answers. Once the best replica was primary, no other could help, so the old complaint counted as a cut from the whole shard.
Complaints were excused after an outage, but a change of primary is none. The worker's next beat usually came first.

**Fix.** A complaint is excused for as long after its shard gets a new primary.

**Wrong guess.** A pause of 120 ms after the change would show it in the simulator. The complaint must also be 600 ms old, so it takes 400 ms there.

**Test.** `Cuts.AreNotHeldAgainstAWorkerThatHasYetToTryTheNewPrimary`.
