# A cast of a large table's state was no copy

**Found by** an independent test of the PyTorch adapter.

**Cause.** Every cast of a stand-in shared its rows.

**Fix.** A cast of a detached one copies the trained rows, as `deepcopy` does.

**Test.** The script of this name.
