# A PyTorch loop never got past a slow transform

An independent review of [the loops' timeouts](../waits-that-end.md) found it, before any release.

**Cause.** At a timeout the adapter closed its source, and so ended the processes whose work it was to wait for again.

**Fix.** Over files, it only gives the step back. A loop that is then made anew, and not continued, still begins that work anew.

**Test.** tests/python/adapter/test_loop_slow_files.py.
