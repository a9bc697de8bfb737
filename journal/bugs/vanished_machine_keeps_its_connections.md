# A machine that returned stalled the job

**Found by** an independent test of machines that are sick but alive. A return after 8 to 15 s stalled the job for 3 to 6 s, one time in two, and a link that flapped for up to 12 s.

**Cause.** Etcd never gives up a connection, and removing a member waits for the writer that is blocked on one.

**Fix.** Its host [carries those connections](../etcd-relay.md), and ends one whose other machine has been silent for 2.5 s.

**Cost.** Up to 1 ms for each commit. While `paceline host` is paused, its member is cut off.

**Test.** The script of this name.
