# An export of a starting job lacks the buffers

**Found by** an independent test of the PyTorch adapter. A strict `pt.load` took it without a word.

**Cause.** That of [early_follower_never_gets_the_buffers](early_follower_never_gets_the_buffers.md).

**Fix.** `load` makes the same check.

**Test.** `export_of_a_starting_job_lacks_the_buffers.py` in tests/bugs.
