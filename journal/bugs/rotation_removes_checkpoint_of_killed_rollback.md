# `--keep` removed the checkpoint of a killed rollback

**Found by** a review of [rotation_removes_checkpoint_under_rollback](rotation_removes_checkpoint_under_rollback.md)'s fix. The job was half cleared, and the rollback
could not be run again.

**Cause.** The rollback's hold on its checkpoint ended with its process, and a checkpoint that had begun earlier then rotated.

**Fix.** With the old checkpoint locked, rotation asks the job whether it is half restored, and removes nothing if it is or does not say. It asks through
a round, which follows any command that the killed process had sent.

**Cost.** A round for each checkpoint that is removed.

**Test.** The script of this name.
