# A slow machine kept its roles, and `status` did not name it

**Found by** an independent test of machines that are sick but alive. One that ran for 50 ms in every 200 held the job at a third of its pace, and syncs of 0.15 s under etcd's leader at a quarter.
A coordinator that kept stalling also awaited a lost worker for good, since each stall excuses all silence for as long again.

**Cause.** Only replicas' large transfers were timed, and nothing could move the active coordinator or etcd's lead.

**Fix.** [One rule compares machines](../slow-machines.md), and a slow one loses every role that its ailment harms. That account has what failed on the way.

**Cost.** Each node has a thread that wakes 40 times a second, and the active coordinator asks each member of etcd 20 questions a second. A job's only coordinator, and the lead of an operator's own etcd, cannot move.

**Test.** The script of this name, and the simulator's `SlowMachine.*` and `Probe.*`.
