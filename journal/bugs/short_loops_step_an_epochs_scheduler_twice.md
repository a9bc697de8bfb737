# Short loops stepped an epoch's scheduler twice

Found by an independent test of the PyTorch adapter. Each loop had fewer batches than `accumulate`, and the script stepped its scheduler after it.

**Cause:** only a whole group shows whether the script steps the default scheduler in the loop. So the loop moved it for its short group, and the script moved it again.

**Fix:** such a loop is one step, so both readings ask for one move. If the script has not called `step()` in it, its next call is taken for that move. A refusal would hit a script that steps on every k-th batch, and has a short day.

**Test:** `tests/bugs/41-rates/short_loops_step_an_epochs_scheduler_twice.py`.
