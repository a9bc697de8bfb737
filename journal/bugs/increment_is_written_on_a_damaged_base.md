# An increment was written on a damaged base

It was on the list of known bugs. The chain failed only when it was loaded.

**Cause.** Since replicas know what has changed, nothing read the base's values.

**Fix.** The command reads the earlier files once, and checks their checksum. With 3 million rows of width 16 and 1% changed, on a busy machine, an increment takes 0.32 to 0.39 s where it took 0.13 to 0.16. A full export takes about 2 s. From a bucket, it downloads those files.

**Test.** `test_an_increment_is_not_written_on_a_damaged_base`.
