# `can-stop` counted a replica that was far behind

An independent test of the operator's commands found it. On full disks, a replica that had been away for 20 s was `ok`. Stopping its peer stalled the job for 13 s.

**Cause.** A replica is caught up once it has the version of its return.

**Fix.** Beats name the last logged round, and the coordinator compares that with the commit of 2 s ago. `can-stop` and `restart --rolling` do not count a replica that lacks it. We first had the replica time itself, but after a pause it does not know how old its last round is. Its vote, its state and `/health` are as before.

**Test.** `Lag.*`, and `CanStop.*` for the answer.
