# Models that share a part overflowed the stack

Found by an independent test of the fixes, before their release. Two served models shared a part, and were attached again and again. After about 80 rounds each call raised `RecursionError`.

**Cause:** since [another fix](second_attach_drops_an_assigned_forward.md), a stand-in stayed if the other model's link had wrapped it.

**Fix:** it is taken out of the chain, wherever it is.

**Test:** `models_that_share_a_part_overflow_the_stack.py`.
