# A rollback over one cut link cleared the job and could not finish

**Found by** an independent test of the operator's tools.

**Cause.** The command that clears the job needed no primary, and only workers' complaints moved a primary. An `assign` after `close` hung for the same reason.

**Fix.** That command now carries an empty slice for every shard, so it is not offered until each primary has taken one. Any client whose upload meets a
silent primary counts in the choice of primaries.

**Cost.** A restore over a cut link moves primaries, which pauses the workers for a moment.

**Test.** The script of this name.
