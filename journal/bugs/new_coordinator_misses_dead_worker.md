# A new coordinator let a barrier pass a worker that it had yet to hear

**Found by** CI on an overloaded machine, where `failover_gives_up_validating_worker` failed once.

**Cause.** A barrier waits for a worker that was declared dead but is still there. A new coordinator waited to hear every member, but knew of such a worker only from its first beat.

**Fix.** For `idle_timeout` after it takes over, it passes no barrier while the ledger has a dead worker that it has not heard.

**Test.** The script of this name, which stops that worker during the takeover.
