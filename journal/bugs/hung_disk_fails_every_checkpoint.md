# One hung disk fails every checkpoint

**Found by** an independent test of the operator's tools. With 24 shards the job trained on, but `checkpoint` failed after ten minutes, and blamed a healthy replica's memory.

**Cause.** The stalled backups answered the survey, so each was tried first, for 10 s. Meanwhile the healthy replicas dropped their images, which nobody had asked for in a minute.

**Fix.** Once a first choice has failed, the replicas are surveyed again, and those that have reached the version come first. The sources that are already chosen are reminded.

**Test.** `hung_disk_fails_every_checkpoint.py` in tests/bugs.
