# A rank that is parked at a barrier rejoins before it opens

Since 0.9.0 [the ledger does this](meetings.md), and calls dead ranks back too.

## The problem

In lockstep, a rank with fewer batches waits at a barrier, paused. It must be parked there, or the others could not take their last
steps. But a parked worker rejoined only at its next step, so once the barrier had opened, the others stepped alone until it came.
Two ranks began their three epochs at clocks 0, 3, 8 and 0, 6, 8. The flaw was the barrier's, not that of `epochs()`: it showed
with `worker.barrier()` and with a named edit between two plain loops too.

## Options

Only the last was built. The others were rejected on paper.

| Option | Verdict |
|---|---|
| The parked rank rejoins as it leaves the barrier | A race with the others' next round |
| The same, followed by a second barrier | Every barrier takes twice as long, and ranks that only pass by never come to the second |
| The ledger lists it as awaited, as after a rollback | The ledger knows no barriers. It would need a new entry in the manifest, committed before the barrier opens, and a join is just that |
| The coordinator asks it to rejoin, and keeps the barrier shut until that is committed | Chosen. No stored format or ledger rule changes, a new coordinator learns all from the beats, and a barrier with nobody parked takes no longer |

## What else it needed

- A beat says whether the worker still waits at its barrier. Otherwise a rank that pauses later would be called back again and again.
- The barrier stays shut for everybody. Of two parked ranks, the first to rejoin must not step before the second has.
- Passing a barrier counts as a pause at the present clock. The short rank had paused at an earlier one, so its first push would
  have parked the long rank, if that was still paused, as it is in an edit.
- An edit paused before it came to its barrier. A rank that was slow in between was parked and not known to wait, so the others
  made the edit and went on. It now pauses at the barrier, and not before.

## Left as it is

Two plain loops over own batches have no barrier between them. Nobody is parked there, and each rank's n-th batch is in the n-th
step, as under DDP. A rank that was declared dead is not called back, since it may be cut off, or have a refusal to hear of first.

A worker that passes lockstep's barriers and never trains used to stay parked. It now holds the next clock like any other rank.
