# A step of a pass without catch-up got one second

**Found by** an independent test of the modes. A step of 4 s was dropped, though the manual gave it 10.

**Cause.** The pass's kind of step replaced the loop's.

**Fix.** The loop's stands, unless the batch is a retry.

**Test.** `tests/bugs/50-gray-failures/pass_without_catch_up_gets_one_second.py`, and `Patience.InAPassWithoutCatchUpIsAllOfTheStuckTimeout`.
