# Other ways to zero a gradient kept a group's batches

Found by an independent test of the fixes, before their release.

**Cause.** The adapter heard neither `nn.init.constant_` nor calls on a view.

**Fix.** It hears the first, and follows views of the whole gradient.

**Test.** `tests/bugs/43-gradients/other_ways_to_zero_a_gradient_keep_its_batches.py`.
