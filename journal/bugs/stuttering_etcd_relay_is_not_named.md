# `status` did not name a relay of etcd's that stutters

**Found by** its authors, who had noted it as a limit. With the leader's relay running for 50 ms in every 200, a worker fell from 55 steps a second to 16.

**Cause.** A member [was timed](../slow-machines.md) by its syncs and its answers to the coordinator. Neither passes [the relay](../etcd-relay.md).

**Fix.** The coordinator also dials the relay, hangs up, and times how long the relay takes to do the same. A delay of 20 ms or more counts as the member's, so its machine is named and loses etcd's lead.
That takes a connection, so it is done once a second, and with each question only while the relay is slow.

**Test.** `tests/bugs/46-false-status/stuttering_etcd_relay_is_not_named.py`.
