# A repeated batch unpaired the ranks' collectives

**Found by** an independent test of the adapter. A validation loss was summed with a training loss, and a rank hung.

**Cause.** Collectives were watched only in a pass, though a repeat lengthens any loop.

**Fix.** A loop over own batches raises once it has both run a collective and come to a repeat. The ranks must then be started again. Refusing every collective would stop scripts that never meet a fault.

**Test.** `slow_batch_unpairs_the_collectives_of_own_batches.py` in tests/bugs.
