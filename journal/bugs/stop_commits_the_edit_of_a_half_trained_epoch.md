# A stop committed the edit of a half-trained epoch

**Found by** an independent test of the PyTorch adapter.

**How it showed.** After `stop_job()` the decay came in mid-epoch, and the restart's scheduler went back.

**Cause.** A named edit did not ask whether the loop before it had run out.

**Fix.** It is refused after a loop that a stop has cut short, in `epochs()` or not. The script says which it means, by `break` or by `clear_stop()`.

**What did not work.** Discarding the edit would suit a preemption, but lose the load of the best weights after early stopping.

**Cost.** Such a script needs one more line.

**Test.** The script `stop_commits_the_edit_of_a_half_trained_epoch.py`, and `test_state_edit_places.py`.
