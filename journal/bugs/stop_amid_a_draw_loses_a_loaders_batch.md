Closed in 0.10.0: see [the low-level worker is told](../low-level-worker-is-told.md).

# A stop amid a draw loses a loader's batch

**Open.** It is another case of [a find](stop_loses_a_batch_of_a_loader_that_goes_on.md) by an independent test of the core.

**Cause.** Another worker's stop can come during the draw, or during the wait for the step. The batch is kept only for the same iterator.

**Rejected.** A new iterator may go on or begin again, and nothing says which. To hand the batch to the next loop would train it twice in an epoch that begins again. To refuse that loop would hit every such stream after a stop.

**Test.** The script of this name.
