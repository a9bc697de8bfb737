# Paths from a generator were listed once

**Found by** an independent test of the passes over files. Fresh text was never trained.

**Cause.** Each listing iterated over the argument.

**Fix.** `FilePass` copies it.

**Test.** `files_from_a_generator_are_skipped.py` in tests/bugs.
