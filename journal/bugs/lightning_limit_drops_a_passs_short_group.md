# Lightning's limit drops a pass's short group

An independent test of the clients found it. With `limit_train_batches=5` and `accumulate_grad_batches=2` over a pass, each epoch's fifth batch had its `step()` and was not trained.

**Cause:** only a loop over own batches ended its group at the limit. A pass took the open group back, and Lightning went on to the next epoch's pass.

**Fix:** a pass's step draws no more batches than the limit has left. Marking the last would not do, since the loop draws one ahead, and that item would count as trained.

**Test:** `tests/bugs/35-own-batches/lightning_limit_drops_a_passs_short_group.py`.
