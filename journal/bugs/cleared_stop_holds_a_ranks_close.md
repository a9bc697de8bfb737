# A cleared stop holds a rank's close

Found by an independent test of the fixes. It is open. In lockstep, a rank pushes, catches `Stopped`, calls `clear_stop()` and closes, while the rank that stopped the job stays paused.
It waits for `start_timeout`. In 0.8.0 it ended at once.

**Cause.** `Pushers::GoOnWithout` in `coordinator/worker_watch.cc` lets the clock pass only if every pusher is still stopped, even one that is leaving.
No fix has been tried. One must tell this rank from one that clears the stop to train on, which has to wait.

**Test.** `tests/bugs/37-barriers-and-stops/cleared_stop_holds_a_ranks_close.py`.
