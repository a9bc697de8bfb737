# A third optimizer got the first one's state

Found by an independent test of the fixes. Three phases each had a new Adam: on the head, on the body, and on the head again. The third trained on the first one's moments, where a second on the head is refused.

**Cause:** only the latest optimizer's tables were remembered.

**Fix:** those of all earlier ones are.

**Test:** `third_optimizer_gets_the_firsts_state.py`.
