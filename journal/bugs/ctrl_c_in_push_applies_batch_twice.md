# Ctrl-C in `push()` applied a batch twice

Found by an independent test of the clients. 11 of 12 interrupts doubled their batch.

**Cause:** the interrupt was raised after the library had pushed, and before Python had stored the ticket.

**Fix:** the step owns its ticket's handle from the start, and the library fills it in. The adapter discards a gradient that was pushed that way.

**Tests:** `tests/bugs/15-cursors/ctrl_c_in_push_applies_batch_twice.py`.
