# Summing the losses of several batches saves their items early

Open. A lead of an independent test of the PyTorch adapter.

**Cause:** a batch that leaves no gradient ends its step, as a skipped one must. Its items are saved, and the next step loads the parameters again.
If the loss needs those, `backward()` raises autograd's error about an in-place change. If not, the result is PyTorch's, but a worker that dies first loses the gradient of saved items.

**Why it stays:** when the batch ends, a loss that will be summed looks like one that was rejected or only logged: each has a graph and no gradient. Keeping all such steps open would weigh skipped batches,
and make one step of a scoring pass. An error in the late `backward()` would come after the items are saved.

**Test:** `tests/bugs/11-accumulation/summed_losses_are_saved_early.py`.
