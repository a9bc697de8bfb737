# A resumed loop handed out the unpushed batch late

Found by an independent test of the clients. The order was 6, 7, 8, 5, so a kill lost batch 5 behind the cursor.

**Cause:** the unpushed step was settled only after the pending ones before it.

**Fix:** its batches go back to the front of the queue at once.

**Tests:** `tests/bugs/15-cursors/resumed_loop_cursor_out_of_order.py`.
