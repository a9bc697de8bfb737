# The wait for a cursor, and what close() says of a rollback

**Problem.** In a random fault test, reading `worker.cursor` timed out 15 times, and eight of the messages named a rank that had yet to reach a barrier.
That looked like a deadlock: the step needs a rank, which waits at a barrier for the reader. `close()` also raised `RolledBack` five times.

## The wait does not deadlock

The reader tells the coordinator that it waits for a commit, as for a ticket. In lockstep, every rank that holds the clock is then parked or given up.
Two ranks were tried in 40 cases: ten for the other rank, with and without a barrier just before, and with and without the reader polling the next one.
`stuck_timeout` was 5 s, `start_timeout` 9 s and `idle_timeout` 25 s. Each read gave the right cursor.

| the other rank | the read took |
|---|---|
| Waits at a barrier, even in mid-step or with timeouts. Has stopped, or closes. Has paused alone | 0.2 s at most |
| Idles, hangs in a step, or only polls a barrier with `timeout=0` | `stuck_timeout`, and that rank is declared dead |
| Stays paused, and both had met at a barrier before this clock | `start_timeout`, as for any step |

The manual said `idle_timeout`. Its test could not tell, since both are 10 s by default.

The test's timeouts came from its own loops: some have `timeout=0.01`, which the read inherits. A message ends with whatever the job last said
it was waiting for, and that is a barrier when no clock is held. Two reads took over a second: 6.3 s through a power cut, and 3.2 s while etcd was paused.

## RolledBack was right in kind, and wrong in four corners

The test leaves loops over lists and then rolls back, so the error was due. Its checker now requires the error where it is due, and forbids it elsewhere.
Reading the source found three faults, and that new rule the fourth. Each has a test in `test_rollback_loops.py` that failed before.

| fault | fix |
|---|---|
| The cursor noted the latest rollback before it waited. After one during the wait, a script that began again from that cursor still got `RolledBack` | It reads both until they agree |
| A read that timed out counted as knowing of a rollback, so `close()` was silent about lost batches | Only a read that returns counts |
| With an undone loop, a second `close()`, after a timeout or `StepDropped`, said only "worker is closed" | It no longer asks the job once it is closing |
| A loop that a stop ended after a drop kept the dropped step as its last, so any later rollback seemed to undo it | A stop takes the loop's end back to its last saved step |

Two things stay. If both are due, the first `close()` raises `StepDropped`, and only a second `RolledBack`. And `close()` raises `StepDropped` even for a step that was empty.

## The runs

Eight workers on three servers, with named stops and `workers=` drawn too, on a machine whose load was mostly 85 to 220 on 32 cores.
No wait outlasted its timeout. All 31 planted errors were caught.

| seed | commit | besides | saved steps | faults | rollbacks | breaches |
|---|---|---|---|---|---|---|
| 1 | 0878a1c6 | | 951 | 11 | 0 | 0 |
| 2 | c60591fa | | 9,766 | 66 | 4 | 0 |
| 3 | c60591fa | | 6,334 | 56 | 0 | 0 |
| 4 | c60591fa | lockstep, no faults | 4,294 | 0 | 0 | 0 |
| 5 | c60591fa | dense faults | 5,580 | 81 | 6 | 540 of one cause, the checker's |
| 6 | a3978ed5 | mostly lockstep | 5,926 | 45 | 7 | 0 |
| 7 | a3978ed5 | | 8,366 | 52 | 0 | 0 |
| 8 | a3978ed5 | faults in recovery | 8,846 | 89 | 7 | 1, the fourth fault above |
| 8 | 4b8d1bea | the same, with its fix | 8,067 | 87 | 4 | 0 |
| 9 | 4b8d1bea | spares | 5,808 | 43 | 5 | 0 |
| 11 | 3e5fe553 | | 8,247 | 69 | 5 | 1, the checker's |
| 12 | 3e5fe553 | | 6,705 | 57 | 0 | 0 |
| all | | | 78,890 | 656 | 38 | |

In seed 5 the checker did not know that a repeated step is saved with its first cursor, so it took a killed worker's saved step for unsaved. In seed 11 a new rule
overlooked that a skipped step is pushed empty, and can be dropped. Both records pass the corrected checker, and neither run was repeated.

A seed fixes the faults, and not the clients' choices. The tables are sums, so the runs say nothing of how `workers=` weighs a mean. They have no PyTorch, and so no limit on a pass.
