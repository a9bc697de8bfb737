# A job file that arrived before its secret was never followed

**Found by** a reading of the operator's tools.

**Cause.** `paceline host` tried a changed job file once. If a file that it names was still missing, the change was lost until the next.

**Fix.** It tries again until it succeeds, and logs each cause once.

**Test.** `HostCommand.FollowsAJobFileThatArrivesBeforeItsSecret`.
