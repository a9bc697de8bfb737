# extend(UINT64_MAX) lost items

**Found by** an independent test of the client. The offer shrank, and items were saved unseen.

**Cause.** The sum of the offer and the count wrapped.

**Fix.** The count is capped far below that.

**Test.** `extending_by_all_the_rest_loses_items.py` in tests/bugs.
