# Trained weights could not be scripted

**Found by** an independent test of the fixes, before their release. `torch.jit.script` failed for a fresh model that had loaded a checkpoint.

**Cause.** An attempt at [loads before `convert`](load_before_convert_is_discarded.md) left a number in the module's attributes that did not fit TorchScript's integers.

**Fix.** The attempt is undone, and that bug is open again.

**Test.** The script of this name.
