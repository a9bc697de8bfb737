# Open: a relaunch builds on the first launch's change by hand

**Found by** reading, during the fix of [relaunch_scales_first_weights_twice](relaunch_scales_first_weights_twice.md).

**Cause.** The relaunch's model has the job's weights, which hold the first launch's change. The adapter sees a change's result, not its code.

**Tried.** A scaling is known by its factor, and is fixed. Adding to the weights looks like drawing or setting them anew, which a restart must be able to do.

**Rejected.** Starting such tables afresh would erase a warm start that the first launch wrote by hand, if the relaunch leaves it out.
Refusing a change that begins from exactly what the first launch left would not tell `weight += 1`, run twice from 4, from `weight.fill_(5)` that was edited to `fill_(6)`. It would also stop every relaunch that draws its weights by hand with no seed.

**Left to try.** Show a relaunch its own weights until its first loop. An unseeded rank 0 that only zeroes a row would then write a whole new draw, and be refused if another rank has stepped first.

**Test.** The script of this name.
