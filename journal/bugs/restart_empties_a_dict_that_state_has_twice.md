# A restart emptied a dict that the state has twice

Found by an independent test of the fixes to the PyTorch adapter. With one record at two places of `state`, a restart lost the dicts within it. No release had this.

**Cause:** nested containers are filled in place. At its second place the container was its own source, and was cleared before it was read.

**Fix:** a container is not filled from itself.

**Test:** `tests/bugs/44-epoch-state/restart_empties_a_dict_that_state_has_twice.py`.
