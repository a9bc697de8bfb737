# A restart with no `with` block stopped early

**Found by** its authors, as the price of [letting an ended script run again](rerun_of_an_ended_script_fails_as_unfinished.md). After a kill between two passes, the restart left half of the run untrained, with no error.

**Cause.** A killed run left the same records as one that ended without `close()`, and both counted as ended.

**Fix.** A run is unfinished until the job hears its end. A script that never closes tells it at its exit, unless an error has ended it. The handler is one of `multiprocessing`, since `atexit` does not run in a forked child.

**Cost.** A commit at such an exit, which waits 10 s for a job that is down. No end is heard after `os._exit`, of a worker that was collected, or before a rerun in the same process. A rerun that [stops early](k18_restart_stops_early_on_the_newest_weights.md) is then refused, until a launch goes through the last pass and closes.

**Set aside.** To keep the worker until the exit would keep its model in memory too.

**Left.** [A `sys.exit` between passes](exit_between_passes_lets_a_restart_stop_early.md).

**Test.** The script of this name, and `test_state_decisions.py`.
