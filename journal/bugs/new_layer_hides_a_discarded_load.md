# A new layer hides a discarded load

**Found by** an independent test of the PyTorch adapter. A script loaded its best weights, added a head, and trained on the job's last weights.

**Cause.** Whenever a table was new or had grown, the script's whole load was recorded as the job's, though only the new part was written.

**Fix.** That is done only if what was loaded into the job's existing tables is nothing, or what the job began from. Any other load is refused, as it is without a new layer.
A test had pinned the loss for a grown vocabulary, and now expects the refusal.

**Test.** `new_layer_hides_a_discarded_load.py` in tests/bugs, and tests/python/adapter/test_state_start.py.
