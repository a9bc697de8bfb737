# Edits and refresh() ignored their timeouts

**Found by** an independent test of the PyTorch adapter.

**How it showed.** With a shard's majority gone, both waited for good under `timeout=2`.

**Cause.** Neither passed its timeout to the records, the pin or the assignment.

**Fix.** Each sets it for every wait of the call.

**Cost.** None.

**Test.** The script `edit_and_refresh_ignore_their_timeouts.py`.
