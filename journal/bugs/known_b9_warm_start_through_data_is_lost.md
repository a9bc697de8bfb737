# Open: with no ranks, a late warm start through `.data` is lost

**Found by** the developers.

**Cause.** Workers with no ranks may each draw random weights, so differing from the first is no error. A load is told by the weights' version counters, which `.data` bypasses.

**Tried.** Such a model has the same counters as one that was only drawn, so nothing in it tells the two apart. Refusing all that differ would stop every unseeded fleet without ranks.

**Test.** The script of this name.
