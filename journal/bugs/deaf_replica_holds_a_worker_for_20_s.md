# A deaf replica held a worker for 20 s

It is what [an earlier fix](deaf_primary_holds_the_fleet.md) left. A newcomer stayed in `connect`. A running worker that first dialled such a replica after a failover saved nothing for 22 s.
For release 0.10.0 the script's limit was raised from 15 s to 60, with no change of the product.

**Cause.** A client complained of no machine that had taken its connection, for 20 s. To the client, a deaf server looked like one whose queue of handshakes is long.

**Fix.** A server [greets before it queues](../patient-handshakes.md), so silence for 2.5 s tells the two apart.

**Test.** The script of this name, with its limit of 15 s again, and `AdmissionTest.ANodeThatHasNotGreetedIsNoLongerExcused`.
