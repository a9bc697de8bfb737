# Retiring hosts by the runbook left no coordinator

**Found by** an independent test of the operator's tools. Three hosts were drained and stopped in turn, with no warning, and the job stopped.

**Cause.** `drain` moves only replicas, and neither it nor the runbook mentioned the rest.

**Fix.** `drain` names the coordinators and etcd members that stay. The runbook says how to move a coordinator, and ends with `can-stop`.

**Test.** `tests/bugs/24-operator/retiring_hosts_leaves_no_coordinator.py`.
