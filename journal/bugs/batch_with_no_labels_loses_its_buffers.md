# A step with no examples lost its buffers

Found by an independent test of the adapter. A model that learns only from clicks counted half of its impressions.

**Cause:** buffers were pushed only by a step that trains or is void.

**Fix:** any step that has changed them pushes them. Sums go in a weightless push, since a weight of 1 would halve the gradient of
another rank with one example. Means are weighted by examples, so among several workers such a step has no part in them. A lone
worker pushes them too, as PyTorch would keep them.

**Test:** `tests/python/adapter/test_loop_no_examples.py`.
