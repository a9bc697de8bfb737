Closed in 0.10.0: see [runs, verdicts and reads](../adapter-runs-and-verdicts.md).

# An exit between passes lets a restart stop early

**Open.** It was found while fixing [the same after a kill](restart_with_no_block_stops_early.md). Release 0.8.0 has it too.

**Cause.** Python does not tell an exit handler of a `sys.exit`, so with no `with` block for the worker it looks like the script's end.

**Considered.** To count only `close()` as an end [fails the rerun of a plain script](rerun_of_an_ended_script_fails_as_unfinished.md). To replace `sys.exit` would miss `raise SystemExit`.

**Test.** The script of this name, which is expected to fail.
