# Another rank's change to a second entry of `state` was overwritten

It was on record as a known issue.

**Cause:** verdicts were compared only by whether they had changed anything.

**Fix:** the first verdicts are compared entry by entry, and refused. A later one is only logged, since no rule can tell it from a legal script. See
[what-a-script-does-not-say](../what-a-script-does-not-say.md).

**Test:** `tests/python/adapter/test_state_epochs.py`, and the script of this name in `tests/bugs/44-epoch-state`.
