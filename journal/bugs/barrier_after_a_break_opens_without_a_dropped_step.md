Closed in 0.10.0: see [the low-level worker is told](../low-level-worker-is-told.md).

# A barrier after a `break` opens without a dropped step

**Open.** It was a known issue with no script. The others validate without a dead rank's last step, and only that rank is told.

**Cause.** A barrier awaits only connected workers, and the loop that would repeat the batch has been left.

**Rejected.** To hold the barrier for that rank would not bring the step back, since only the script can compute it.

**Test.** The script of this name.
