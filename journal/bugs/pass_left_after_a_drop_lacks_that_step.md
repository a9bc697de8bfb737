Closed in 0.10.0: see [the low-level worker is told](../low-level-worker-is-told.md).

# A pass that is left after a drop lacks that step

**Open.** It was a known issue with no script. Only standard error and the ticket tell of the drop.

**Cause.** A dropped step's items go back to the pass, so `close()` does not report it.

**Rejected.** To raise at `close()` would fail a worker that leaves the rest to the others or to its restart. It cannot know whether anybody will come.

**Test.** The script of this name.
