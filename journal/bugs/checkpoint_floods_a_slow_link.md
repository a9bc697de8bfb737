# A checkpoint floods a slow link

**Found by** an independent test of the operator's tools. At 20 Mbit/s, a model of 48 MB was downloaded three times over, and the command failed.

**Cause.** A request was repeated each second, even while its answer was arriving, and each repeat was answered in full. The copies queued until a piece timed out.

**Fix.** `Driver::Ask` does not repeat a request to a node from which a message is still arriving.

**Test.** `checkpoint_floods_a_slow_link.py` in tests/bugs.
