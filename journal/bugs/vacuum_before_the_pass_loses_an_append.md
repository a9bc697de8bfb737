# Delta rows that are compacted and vacuumed before the pass comes are never trained

**Found by** an independent test of the connectors.

**Cause.** The pass reads an append from the file that it wrote, and passes over `OPTIMIZE`. It names that file as gone.

**Open.** The log does not say which rows of a compacted file came from which old one, so new rows cannot be told from trained ones.
Two things are left to try: to train a compacted file whose old ones were all untrained, and to set any other aside, so that it can be admitted.

**Test.** The script of this name.
