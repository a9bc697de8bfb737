# A paused host made a healthy one restart its member of etcd

**Found by** an independent test of machines that are sick but alive. Pauses of 4 s stalled the job for 4 to 9 s.

**Cause.** When a host heard another again after 3 s, it guessed that a cut had healed. One of the two then restarted its member, to get new connections.

**Fix.** That guess is gone. [Connections that stall are ended](../etcd-relay.md), and no member restarts for it.

**Test.** The script of this name.
