# A follower went back to an older snapshot, and never updated again

**Found by** an independent test of the core. An outage of over 30 s cut a fetch short. The next look shared somebody's older snapshot, and every fetch after it failed with `unknown table`.

**Cause.** Pages go straight into the copy. The older version's lower clock passed for a rollback and cleared the copy, but only changes were fetched. At an equal clock the two versions would have been mixed.

**Fix.** A follower remembers the version that it last began. If it gets an older one, it fetches every table whole.

**Also weighed.** Asking for a newer version. A follower must share the newest snapshot when there is no room for another.

**Test.** The script of this name.
