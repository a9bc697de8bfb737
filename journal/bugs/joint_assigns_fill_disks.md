# Assignments that came together filled every disk

**Found by** an independent test of the core. Twelve workers each assigned the same 58 MB at once, on disks of 400 MB. All three replicas ended with "No space left on device". Nothing was lost.

**Cause.** A round sums its steps, but logs each assignment whole, and took all that were staged. Only the primary's memory bounded those.

**Fix.** An assignment says what it brings to its fullest shard. A round takes the oldest, and others up to an eighth of the tables' limit. The rest wait for the next.

**Test.** The script of this name, and `AssignmentLimit.*`.
