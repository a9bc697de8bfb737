# An increment was written on a damaged base

It was on the list of known bugs. The chain failed only when it was loaded.

**Cause.** Since replicas know what has changed, nothing read the base's values.

**Fix.** The command reads the earlier files once, and checks their checksum. COST

**Test.** `test_an_increment_is_not_written_on_a_damaged_base`.
