# A worker trained a file after exclude had returned

**Found by** the random walk of tests/audit.

**Cause.** It went by the view of the job that it had.

**Fix.** If a worker holds some of the file, the command waits out a view's lease, 2 s. A step that had begun, or whose worker is cut off, may still train it. Checkpoints then list the file, and a rollback checks that.

**Test.** `test_no_step_that_begins_after_an_exclusion_gets_its_rows` in tests/python/test_bad_days.py.
