# A daily edit was made on the first day only

**Found by** an independent test of the PyTorch adapter.

**How it showed.** A decay at a script's top was discarded on the second day, and nothing was said.

**Cause.** A place was known only by the loop before it, and the top has none.

**Fix.** The job also records the loops that follow such an edit. A script that passes over it and begins another is refused before it trains.

**Cost.** A script that meant the edit for its first day only must drop it. Own batches have no name, and a pass over files keeps its own, so for those see [edits_that_look_like_a_restarts](edits_that_look_like_a_restarts.md).

**Test.** The script `k3_daily_edit_under_yesterdays_name_is_discarded.py`, which passed on any message and now needs PyTorch's result after the refusal, and `test_state_edit_places.py`.
