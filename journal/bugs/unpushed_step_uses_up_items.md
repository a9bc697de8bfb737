# A loop used up the items of a step that it never pushed

Found by an independent check of the promises. After an exception in the loop's body, or a read that timed out, going on with the loop pushed the step empty.

**Cause:** every unpushed step was taken for one that the script meant to skip.

**Fix:** a step whose last wait failed, or whose `for` was left and entered again, gives its batch back.

**What failed:** refusing every unpushed step of a pass. Scripts that only read a pass, or skip a batch with `continue`, follow the manual, so that stays a skip.

**Test:** `test_a_batch_that_an_error_kept_from_its_push_comes_again`.
