# `status` does not name a relay of etcd's that stutters

**Found by** its authors, who had noted it as a limit. With the leader's relay running for 50 ms in every 200, a worker fell from 55 steps a second to 16.

**Cause.** A member [is timed](../slow-machines.md) by its syncs and its answers to the coordinator. Neither passes [the relay](../etcd-relay.md).

**Open.** No fix has been tried.

**Test.** `tests/bugs/46-false-status/stuttering_etcd_relay_is_not_named.py`.
