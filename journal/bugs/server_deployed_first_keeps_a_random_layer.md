# A server that is deployed first keeps a random layer

**Found by** an independent test of the PyTorch adapter. Once the job trained that layer, the answers were of no version.

**Cause.** With `strict=False`, the server watched only the names that it had taken from the job.

**Fix.** It also watches those that the job had lacked. When one appears, a follower stays at its last version and `refresh()` raises, as for any other change of model. A new `follow` takes the layer.

**Test.** `server_deployed_first_keeps_a_random_layer.py` in tests/bugs.
