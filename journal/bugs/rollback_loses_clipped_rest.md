# A rollback loses the rest of an accumulation that the script clips (open)

What the fix for [clipped_rest_is_saved_early](clipped_rest_is_saved_early.md) leaves. A checkpoint that is taken between such a pass and the next step has the rest's items and its gradient.
A new job that is restored from it gives the gradient back. After `restore --replace` nobody gets it. A gradient of over 256 MiB is not kept at all, nor is one that the script has changed since its loop.

**Cause:** the gradient counts only while the job has the clock that followed it, which shows that no step has used it. A rollback raises the clock.

**Tried:** a label that a step pushes, and that goes back with the job. The step that saves the items was then not empty, and moved the moving average.

**Test:** `tests/bugs/11-accumulation/rollback_loses_clipped_rest.py`, which is expected to fail.
