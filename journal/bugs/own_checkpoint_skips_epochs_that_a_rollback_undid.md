Closed in 0.10.0: see [stateful-sources.md](../stateful-sources.md).

# A script's own checkpoint skips epochs that a rollback undid

**Found by** its authors, who had noted it as a limit. Two of four epochs stayed untrained, with no error.

**Cause.** An optimizer's `state_dict()` [names only finished passes](lightning_resume_skips_epochs_that_a_rollback_undid.md), and one of 0.8.0 names nothing.

**Open.** No fix has been tried. The script does not cover checkpoints of 0.8.0.

**Test.** `tests/bugs/35-own-batches/own_checkpoint_skips_epochs_that_a_rollback_undid.py`.
