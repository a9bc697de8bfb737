# Steps that were saved while `mv` copied a job's folder were lost

This is what [moved_folder_loses_steps](moved_folder_loses_steps.md) left.

**Cause.** Those steps are only in files that `mv` deletes, and a replica ended when it noticed.

**Fix.** A local cluster's replica keeps all its files open. When one is deleted it acknowledges nothing more, but stays. `down` on the new folder pauses
the old replicas and copies their files from `/proc`. The copies that `mv` made are set aside, since the folder may be a backup whose original was deleted.
Nothing is replaced unless fewer replicas are missing than a shard's majority, or one shard could end up behind the others.

The steps are still lost, and `down` asks for `--force`, if the old processes have been killed, or a replica has more files than a quarter of its limit.
A job in memory has no files to fetch.

**Cost.** A descriptor for each 16 MB of log. A local replica whose own folder alone is deleted ends 10 s later than before, since the job file may be about to follow.

**Tests.** The script of this name, and `MovedFolder.*`.
