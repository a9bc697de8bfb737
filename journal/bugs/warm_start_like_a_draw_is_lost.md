# Open: with no ranks, a late warm start that looks like a random draw is lost

**Found by** the developers, as what [a fix](known_b9_warm_start_through_data_is_lost.md) has left.

**Cause.** After `weight.data.copy_(saved)`, a model has the same version counters and addresses as one that drew those values.
If `saved` is itself a draw, or close to one, nothing that `Optimizer` is given tells the two apart. One must be refused, and the other must work.

**Tried.** Comparing the values' distributions finds all but these. Only refusing every unseeded fleet without ranks would find the rest.

**Rejected.** Replacing `nn.Parameter.data` in the whole process would count such writes, but not one through NumPy, nor a new `nn.Parameter` made from saved values.

**Test.** The script of this name.
