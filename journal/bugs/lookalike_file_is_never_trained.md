# A file that looks like a deleted one is never trained

**Found by** its authors, who had noted it as a limit. It has the same size, the same first and last 16 KiB, and the same
name or time.

**Cause.** Those are all that the job knows of a file.

**Fix.** None: this is open. A hash of every byte has each worker read every file at each start, and a wider sample only
moves the limit. What is left to try is a hash that the worker who trains a file reports, to be compared only when a
lookalike comes.

**Test.** `lookalike_file_is_never_trained.py` in tests/bugs.
