# A replaced gradient keeps a group's batches

Found by an independent test of the fixes, before their release. It is open.

**Cause.** A tensor that replaces a gradient may have been computed from it. Telling zeros by their values [was tried, and lost gradients](adding_a_zero_gradient_drops_the_groups_batches.md).

**Test.** `tests/bugs/43-gradients/replaced_gradient_keeps_its_batches.py`.
