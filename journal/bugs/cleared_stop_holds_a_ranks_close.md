# A cleared stop held a rank's close

Found by an independent test of the fixes, before their release. In lockstep, a rank pushed, caught `Stopped`, called `clear_stop()` and closed, while the rank that stopped the job stayed paused.
It waited for `start_timeout`. In 0.8.0 it ended at once.

**Cause.** `Pushers::GoOnWithout` lets the clock pass only if every pusher's beat says that it is stopped, and `clear_stop()` took that back.

**Fix.** A worker that closes says so again if its last unsaved step is from before it cleared the stop. To the job it is then like one that never cleared it.

**Considered.** Counting every worker that closes as stopped. One that clears the stop, pushes a last step and closes would then take that clock without the rank that is slower to clear.

**Test.** `tests/bugs/37-barriers-and-stops/cleared_stop_holds_a_ranks_close.py`.
