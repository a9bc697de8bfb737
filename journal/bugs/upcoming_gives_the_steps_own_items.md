# upcoming() gave the step's own items

**Found by** an independent test of the client. A C++ loop that loaded ahead trained its first batch twice.

**Cause.** A step that has not called `take()` uses its whole offer, but `upcoming()` took it to use none.

**Fix.** It skips the whole offer.

**Test.** `upcoming_gives_the_steps_own_items.py` in tests/bugs.
