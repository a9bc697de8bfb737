# A shard that arrived late damaged a series in a bucket

Reading the code found it.

**Cause.** The writer had given the upload up and removed its claim, so the folder counted as the newest checkpoint, and a damaged one.

**Fix.** After a write with no answer the claim stays, and a later rotation removes both.

**Test.** `test_a_shard_that_arrives_after_it_was_given_up_damages_no_series`.
