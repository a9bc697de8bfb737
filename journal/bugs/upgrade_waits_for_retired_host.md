# An upgraded job waited for a host that had been retired

**Found by** an independent test of the upgrade. A job of 0.3.0 had drained a host, as its manual said. Under 0.4.0 it waited for that host's servers.

**Cause.** A hearing spares only the servers that the slot map lists as drained, and 0.3.0 kept no such list.

**Fix.** Its ledger's events say which moves the operator asked for. Replicas report those servers, a hearing does not wait for them, and the first
coordinator lists them.

**Not chosen.** Sparing every server that has lost its slot. One that was only replaced may have taken a slot again, and may hold the only good copy while the
others' disks are old. So a drain that is more than 500 events old, or a retired spare that stays in the job file, may still take one `go-on --without`.

**Test.** `test_a_server_that_an_earlier_release_drained_is_not_awaited`, on a folder that 0.3.0 wrote.
