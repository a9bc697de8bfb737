# topk() and nonzero() of a large table's gradient were refused

**Found by** a review and an independent test of the PyTorch adapter, before the release. `topk(k).values` and `len(grad.isnan().nonzero())` had been right.

**Cause.** The fix for [places_in_gradient_are_not_ids](places_in_gradient_are_not_ids.md) built the whole table, and refused above 2²⁴ weights.

**Fix.** There the first absent rows stand for the others, as many as the result can have, and the places are turned into ids.

**Tests.** `tests/bugs/21-unlike-pytorch/topk_of_large_gradient_is_refused.py`, and `tests/python/test_torch_table_gradients.py`.
