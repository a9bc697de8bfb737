# `drain` refilled a drained host

**Found by** an independent test of the operator's tools. After three drains in turn, two replicas were back on drained hosts, and two new spares were idle.

**Cause.** Nothing remembered a drain, and a former holder won ties.

**Fix.** The planner reads the slot map's list of servers that were drained or moved. One is chosen only if `--to` names it, or every other spare would leave the shard depending on one host or zone, or there is no other; the command then says so. Forbidding them outright would break draining hosts in turn for repairs.

**Cost.** A second move may use up a fresh spare where a former holder would have done.

**Test.** `tests/bugs/24-operator/drain_refills_drained_host.py`, and `Maintenance.ADrainedServerIsTheLastResortForAnyCoordinator`.
