# A restart lost the aliases of nested lists

A lead from an independent test of the PyTorch adapter. A script appended to a list within a dict in `state`. After a restart that list was empty, and no longer saved.

**Cause:** only the outermost container was filled in place.

**Fix:** so are the lists, dicts and sets within it. Filling all of them would write over one that the script has replaced there and still uses, so the job saves the places at which that has happened.

**Limit:** a nested tensor or array is still replaced, since it may be a read-only copy of the model's.

**Test:** `tests/bugs/44-epoch-state/restart_loses_aliases_of_nested_lists.py`.
