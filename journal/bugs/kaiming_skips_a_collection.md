# `kaiming_normal_` and its kin left a collection's rows as they were

**Found by** following a lead of an independent test.

**Cause.** A collection's weight has the shape of no rows, and these functions return at once for an empty tensor.

**Fix.** Kaiming's draw goes by the rows' width. What needs the number of rows, or one width where there are several, is refused.

**Test.** `tests/python/test_torch_tensors.py`.
