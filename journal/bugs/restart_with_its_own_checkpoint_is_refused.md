# A restart with its own checkpoint was refused

**Found by** an independent test of the fixes, before their release. The checkpoint had come from a copy of the model, through safetensors or through a plain `dict`.

**Cause.** An attempt at [loads before `convert`](load_before_convert_is_discarded.md) knew a trainer's checkpoint only by metadata, which those lack.

**Fix.** The attempt is undone, and that bug is open again.

**Test.** The script of this name.
