# Steps were acknowledged on top of files that nobody had synced

**Found by** an independent test of the core, with power cuts on ext4.

**How it showed.** A stopped job was copied to new disks, started, and acknowledged more steps. The power went before the kernel had written the copy, and the whole job was lost.
After `mv`, a local job also lost its job file and its secret.

**Cause.** A replica synced only its last segment when it opened a folder, though it vouches for all that it reads there.

**Fix.** It syncs every file of its folder, and `up` syncs the job file, the secret and the certificates. One `syncfs` would also wait for others' writes.

**Tests.** The script of this name, and `moved_job_is_not_synced.py`.
