# One rank's edit let the others take a lockstep step without it

**Found by** the author of the fix of [late_rank_sees_its_peers_edit_too_early](late_rank_sees_its_peers_edit_too_early.md).

**How it showed.** Rank 0 alone edited between two loops of an epoch. The other rank's next step counted in full, and the two were a step apart for the rest of that loop.

**Cause.** `editing()` waited paused for the ends of the others' loops, though those had ended. A rank that pushed meanwhile had it parked.

**Fix.** In lockstep it first asks for a second without pausing, for which a barrier with no time no longer pauses. It gives up its clock only if the others have more batches, or are that late.

**Cost.** With unequal numbers of batches, the edit comes a second later.

**Test.** `test_an_edit_on_one_rank_lets_the_other_take_no_step_alone`.
