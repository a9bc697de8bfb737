# A full shard stayed full if its workers came back under new names

**Found by** reading the journal (old-C15).

**Cause.** A clock passed when one name was refused twice. A script that dies of `PushRefused`, and is started again with no name, never was.

**Fix.** A refused worker always leaves and joins again. So a clock passes when a member is refused that joined after the first refusal at that clock. The rate is as before.
The simulator's oracle checks that rule in place of the old one.

**Tests.** `RefusedSteps.*`, and `FullShardOfNewcomers.AgesRowsAlikeIfWorkersReturnUnderNewNames` for rules 4.
