# Adding a zero gradient dropped a group's batches

Found by an independent test of [the fix for cleared gradients](cleared_gradient_of_a_group_is_still_trained.md), which caused it. Under `accumulate`, `p.grad += g` with a zero `g`, or a threshold, dropped the earlier batches in silence. A mask of a whole parameter that the last batch left out was refused.

**Cause:** clearing was guessed from values: a mark whose -0.0 had become +0.0, or a changed gradient that was all zero. Sums and masks leave the same values.

**Fix:** while batches wait, a dense `.grad` is a tensor subclass that hears the script's calls, also through `.data` and `detach()`. It is cleared by `None`, `zero_()`, `fill_(0)`, `*= 0` and `[:] = 0`, which clear whatever it holds. Adding to a mark makes it a gradient, even of zeros. To zero a sum of zeros drops nothing, and is not refused.
Any other write, such as zeros through a view or NumPy, is a change. It is refused, unless `own_gradients=True` says that changes are meant for the batch in hand.

**What was considered:** another value for the mark. Only a zero adds nothing, and some mask leaves whatever `zero_()` leaves.

**Cost:** each operation of the script on such a gradient goes through a Python call.

**Test:** `tests/bugs/43-gradients/adding_a_zero_gradient_drops_the_groups_batches.py` and `tests/python/adapter/test_loop_gradients.py`.
