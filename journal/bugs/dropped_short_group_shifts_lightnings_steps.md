# A dropped short group shifted Lightning's steps

**Found by** an independent test of the fixes. An epoch's short last group was dropped and came again. Lightning counted two steps for it, so `max_steps` ended the fit a step early, with no error.

**Cause.** The epoch is lengthened by the batches that come again, and Lightning ended a group wherever its count of batches was a multiple of `accumulate_grad_batches`.

**Fix.** Lightning ends its groups, and clears gradients, by that count less the repeats.

**Test.** The script of this name.
