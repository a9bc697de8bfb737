# Cut-off new servers won over saved steps, unasked

An independent test of resharding found it. The first hosts came back from a backup and saved steps on the old servers. After they had restarted, the job met the new servers, and went on with those in silence.

**Cause.** Of two histories the one that the job is running on is kept, and servers that have never restarted count as running. The old servers are not asked, so only the record spoke for their steps.

**Fix.** A history does not count as running against a record of an earlier layout that has left it. The job stops, and names both.

**Test.** The script of this name.
