# A short partition let workers through a barrier

Found by an independent test. They passed 1.5 s into a cut, though the slow worker stayed live.

**Cause:** the barrier had timeouts of its own, and never asked the ledger.

**Fix:** it waits for every worker that is live or parked under its session, and for none whose name another has taken. One that was declared dead but is still heard may only be slow, and may be the rank that validates. So it gets `idle_timeout` to leave the step or pause in which it died, and is waited for if it does.

**Cost:** a killed worker holds a barrier until it is declared dead, after `idle_timeout`, and no longer for 0.5 s.

**Tests:** `tests/bugs/16-barrier/barrier_passes_live_worker.py`.
