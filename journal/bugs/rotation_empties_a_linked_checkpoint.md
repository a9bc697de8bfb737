# A rotation emptied the target of a linked checkpoint

Found by an independent test of the fixes, before their release. The target lay outside the series.

**Cause.** A link cannot be renamed over a folder, and `MoveFolder` then moved the files behind it one by one.

**Fix.** A rotation removes only the link, and `MoveFolder` never goes through one.

**Test.** `tests/bugs/34-folders-and-checkpoints/rotation_empties_a_linked_checkpoint.py`.
