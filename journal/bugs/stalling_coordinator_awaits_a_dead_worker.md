# A coordinator that kept stalling awaited a dead worker without end

**Found by** [the random programs with stalls](../programs-by-chance.md). Moving the lead [off a slow machine](slow_machine_keeps_its_roles.md) mended it only for a job with a fit standby.

**Cause.** There were three.

- After a stall, silence is excused for as long again. A coordinator that runs for under half of the time counted none.
- With an operator's own etcd, a stall of 2.5 s begins a generation, and each generation began every silence anew.
- Any stall of 0.15 s began the wait for a hung step anew. One such stall in each `stuck_timeout` was enough.

**Fix.** A second clock runs whenever a worker could be heard. On it, one silence or wait is excused for 5 s in all, so a single outage is judged as before.
A silence is carried into the next generation of the same process, unless another coordinator has led or the worker has spoken meanwhile.

**What failed.** At first that clock gave up a whole fleet that was cut off, since a new generation has no beat by which to see a common silence. It now stands still until some worker has come.

**What is left.** A takeover by another process begins all timeouts anew, and any new generation that of a hung step. A barrier's patience with a hung rank is still on the first clock.

**Test.** The script of this name, and the simulator's `StallingCoordinator.*` and `StallingInOneGeneration.*`.
