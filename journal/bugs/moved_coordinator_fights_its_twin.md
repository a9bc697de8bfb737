# A coordinator that was moved fought its twin

**Found by** an independent test of the operator's tools. While a host was retired as the runbook says, one coordinator ran in both places. The two deposed each other five times a second, and no step was saved. If the old one kept the lead, `status` with the new folder said that the job had stopped.

**Cause.** A coordinator that read its own name in the commit record took it for its dead predecessor's, and claimed at once.

**Fix.** It claims at once only if it has not yet written, and has not seen that namesake write twice. Otherwise it waits for silence, as for any holder. Neither twin knows which address is the right one, so the one that stands by asks the other coordinators to take over, and logs it.

**Cost.** Up to two changes of coordinator when the twins meet. If all other coordinators are cut off, one more every 5 s while both twins run.

**Test.** `tests/bugs/24-operator/moved_coordinator_fights_its_twin.py`, also with `--returns`.
