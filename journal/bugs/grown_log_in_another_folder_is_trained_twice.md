# A grown log in another folder was trained twice

**Found by** an independent test of the passes over files. Each run fetched a short log into a fresh folder, and trained its old lines again.

The cause and the fix are those of [the rotated log](rotated_log_trained_twice.md).

**Test.** The script of this name.
