# A frozen aggregator passed on an abandoned step

**Found by** reading [the fence between histories](../giving-up.md#clients-of-the-abandoned-history), and then shown. Two steps of 1 were acknowledged, and the table held 1,001.

**Cause.** A sum named only the version that its aggregator had seen. One that was frozen before the histories parted belongs to both.
So it staged its neighbour's abandoned offer in the new history, under a key that a new worker's sum then had.

**Fix.** A client that takes an offer counts the offer's version as seen. All that it sends is then fenced off, as the neighbour's is.

A first script showed nothing, since its workers had not pushed before the freeze, and so had no aggregator yet.

**Cost.** That aggregator gets `the job has lost steps`, though it has lost none of its own.

**Test.** The script of this name.
