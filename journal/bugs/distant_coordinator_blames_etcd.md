# A distant coordinator could blame healthy members of etcd

**Found by** following a lead from an independent test of sick machines: behind 100 ms of delay, a coordinator made `status` blame a healthy etcd.

**Cause,** by reading. The active coordinator times each member's answers. If its own link is slow, two members are late and its own is not. Each of the two was compared with the mean of the others, which the near one halves.

**Fix.** A member is compared with the slowest of the others.

**Cost.** Two members that are equally slow to answer are not named for that. Slow cores and disks still are.

**Not shown on real processes.** Proxies that added 100 to 300 ms to the round trips of two members brought no warning from the old code in 25 s, on a very busy machine, where all get more slack.
The test kernel cannot delay a whole link. With 200 ms before all three, one `status` in 25 said that etcd does not answer. That is what the coordinator sees, and is unchanged.

**Test.** `Intake.ACoordinatorThatIsFarAwayBlamesNoMemberOfEtcd`.
