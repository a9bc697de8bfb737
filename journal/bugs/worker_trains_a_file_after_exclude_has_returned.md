# A worker trained a file after exclude had returned

**Found by** the random walk of tests/audit.

**Cause.** It went by the view of the job that it had.

**Fix.** The command first waited out a view's lease, 2 s, which did nothing for a worker that is cut off. It now waits until each worker that holds some of the file has seen the exclusion or is declared dead, and names those at its timeout.
A step that had begun may still train it, as if it had come first. To wait for that too would hang a script that excludes from within its own loop. Checkpoints then list the file, and a rollback checks that.

**Test.** `test_no_step_that_begins_after_an_exclusion_gets_its_rows` and `test_an_exclusion_awaits_a_holder_that_cannot_hear_of_it`, in tests/python/test_bad_days.py.
