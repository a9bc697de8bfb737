# A push of zero examples counted as one

Found by an independent test of the core. A rank with an empty batch pushed its sums, and the fleet's gradient shrank.

**Cause.** The library takes 0 for "not given", and such a step weighs one if it holds any values.

**Fix.** With `examples=0`, Python leaves out dense tables of zeros and sparse ones with no rows, so the step is empty. Any other values still weigh as one example, since a mean cannot divide them by none.
C and C++ cannot say 0 apart from their default, so there such a rank must push nothing.

**Test.** `tests/bugs/40-weighing-and-expiry/push_of_zero_examples_counts_as_one.py`.
