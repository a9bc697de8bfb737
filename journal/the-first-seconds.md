# The first seconds

## The problem

With 800 workers the target fell at 23.3 s and clock 88, though a usual clock took 175 to 190 ms. We went through the workers' own notes of that run, clock by clock, for the other 7 s.

| what | seconds lost, with 800 workers | with 400 |
|---|---|---|
| The head of `steps()`, and the first `step()` | 2.5 | 1.4 |
| The whole fleet at the gate, at clocks 4, 8 and 9 | 1.4 | About 0.3, and 30 ms in most clocks until 60 |
| Each worker spends 0.4 s of CPU in one `step()`, between clocks 36 and 48. It looks like Python's first full collection | About 1 | About 1 |
| Stalls of single machines | The rest | |

## The gate

`auto` began at a bound of 3. Previews leave the commits two clocks behind, so one worker whose first step was slow held all 800 for 0.75 s. The bound was doubled at once.
But a wider bound freed nobody until the slowest worker had reached its boundary, so the fleet stood still twice more.

- A fleet of 64 or more now begins at the range's widest bound. It tightens as before if nobody needs it.
- When `auto` moves the bound, the gate goes by each clock's own. All clocks before the boundary may begin already, so the old bound has nothing left to hold back. P3 and P4 are unchanged.
  An operator's change still waits for the minimum, since it may end lockstep.

In the first 3 s of `crowd`, on a quiet machine, the two together raised goodput from 29.1, 33.5 and 35.4% to 33.4, 37.5 and 37.4%. Each pair ran side by side. We did not time them apart.

## The head of a loop

A loop over a pass begins with 18 questions in a row, of which four write a record. They took 2.1 s with 800 workers and 1.0 with 400, so something serves the workers one at a time.

Each record lies on a shard of its own, and was read by the script's observer, which dials a server only when it first needs it. So five times in a row the whole fleet shook hands, over TLS, with one server.
A change of records now reads over the worker's connections, which reach every primary before it joins. **That this was most of the 2.1 s is derived, and no fleet has run with the change.**

Plain reads of records stay with the observer. We moved them too at first, but a closed worker still reads some, to tell of a rollback.

## What is left

Two of the 18 questions repeat two others, and one write could wait for the first step's. Before the timed race, rank 0 still declares the tables in turn, and 800 workers join a run in 25 rounds of writes.
Leaving the loop takes 1.5 s after the last push: a snapshot, a count and one more record.
