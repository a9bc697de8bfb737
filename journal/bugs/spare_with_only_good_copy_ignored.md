# The job went on from a former holder while a spare had every step

**Found by** an independent test of recovery on several hosts.

**How it showed.** A spare took the slot of a replica that was away. Later the shard's two other machines came back empty. The job read 10 of 50 steps,
though the spare had been running all the time.

**Cause.** With an empty record, recovery asked only the job file's first holders. One that was replaced while away knows nothing of the move.

**Fix.** A [hearing](good_disk_beyond_etcd_not_awaited.md) takes in the job file's spares, every server that any slot map names, and any that runs: a replica calls the
coordinators that do not greet it. The slot map is put back only after the hearing, from the chosen history. The newcomer of a closing move is awaited too.

A retired machine would then stop every later start. So the slot map lists the servers that the operator has drained or given up, and whether they are away.
We did not list every server that is merely away: a stale disk from that time would excuse one that has since come back and taken a slot.

An old slot map beside a job file that was edited as the manual says could seat one server twice, which ended every coordinator. The replicas' later map
now replaces it, and without one `status` says what to put back.

**Cost.** A new job waits for its spares. A dead server that was never drained is awaited after a power cut, until `go-on`.

**Tests.** The script of this name, and `OnlyCopyOnASpare` and `OneGoodDiskIsEnoughWhereverTheSlotsHaveGone` in `tests/sim/unproved_record_test.cc`.
