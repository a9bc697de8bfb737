# Open: a relaunch builds on the first launch's change by hand

**Found by** reading, during the fix of [relaunch_scales_first_weights_twice](relaunch_scales_first_weights_twice.md).

**Cause.** The relaunch's model has the job's weights, which hold the first launch's change. The adapter sees a change's result, not its code.

**Tried.** A scaling is known by its factor, and is fixed. Adding to the weights looks like drawing or setting them anew, which a restart must be able to do.

**Rejected.** Starting such tables afresh would erase a warm start that the first launch wrote by hand, if the relaunch leaves it out.

**Test.** The script of this name.
