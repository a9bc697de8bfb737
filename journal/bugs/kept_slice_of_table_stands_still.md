# Open: a kept slice of a table, or a NumPy array over it, does not follow the training

**Found by** an independent test of the PyTorch adapter, with [torch_tensor_of_weight_is_stale_or_empty](torch_tensor_of_weight_is_stale_or_empty.md).

**Cause.** `weight.detach()` gives a plain tensor of the rows, which is read again when it is next used. What the script derives from that shares its old memory, unseen.

**Rejected.** NumPy reads memory with no call that could be caught, so its array could follow only if every step read the whole table. Slices can be found by a scan of all
Python objects, which is too slow for each step. Refusing to step while either exists would stop every script that has left one in a variable after a plot.

**Test.** The script of this name.
