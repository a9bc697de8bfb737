# A rollback was silent if the script did not close its worker

**Found by** an independent test of the operator's tools. A connected worker's finished loop was rolled back. Its script ended without `close()`, with status 0 and no word.

**Cause.** The job lets such a rollback pass because `close()` tells a live worker. The exit handler only left.

**Fix.** The exit handler makes the same checks, the adapter's included, and so does `sys.exit()` inside `with`. A worker that is let go earlier is checked then, by
what it has heard, without the adapter's check. The error is logged, and the process exits with 1, in place of any other status. Python ignores errors in
exit handlers, and `os._exit` would skip the other handlers and lose buffered files. So the C library is told to set the status, after Python has finished.

**Test.** `tests/python/test_unclosed_workers.py`.
