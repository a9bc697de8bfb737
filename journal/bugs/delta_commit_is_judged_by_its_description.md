# A Delta commit was judged by how it describes itself

An independent check against Delta's protocol found it. Spark's compaction stopped a pass, and a timestamp in words ended it.

**Cause.** A compaction was known by the name OPTIMIZE, through a call that assumes more of `commitInfo` than the protocol does.

**Fix.** The commit's own lines are read. One whose actions all say `dataChange: false` is a compaction.

**Test.** `test_a_commit_may_describe_itself_as_it_likes`.
