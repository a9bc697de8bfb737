# Making the optimizer failed with "unsupported scalarType"

**Found by** a test of the adapter on PyTorch 2.8, once.

**Cause.** To find the script's slices of a table, the adapter looks at every tensor in the process. One that Python's cycle collector has cleared, and not yet freed, has no type, and asking for it raises that error.
The failure did not come again by itself. Clearing a tensor by hand gives the same error in the same line, on PyTorch 2.8 and 2.16.

**Fix.** The search first asks whether a tensor has storage, which a cleared one can answer.

**Test.** `test_a_tensor_that_the_collector_has_cleared_is_no_view_of_a_table`.
