# A killed rotation left half a checkpoint for ever

**Found by** an independent test of the operator's tools, which killed `checkpoint --keep` while it deleted an old checkpoint.

**Cause.** The folder was deleted in place. Once its index was gone, later rotations could not tell whose it was, and spared it.

**Fix.** It is first renamed to a draft, which any later rotation removes.

**Test.** `tests/bugs/08-checkpoints/killed_rotation_leaves_half_checkpoint.py`.
