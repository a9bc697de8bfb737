# A load into an unrelated module crashed

**Found by** an independent test of the fixes, before their release. Once the adapter was imported, `load_state_dict(assign=True)` into a module with freed storage was a segmentation fault.

**Cause.** An attempt at [loads before `convert`](load_before_convert_is_discarded.md) copied every module's parameters before each load.

**Fix.** The attempt is undone, and that bug is open again.

**Test.** The script of this name.
