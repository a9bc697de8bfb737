# A restart without a retry was refused its edit

**Found by** reading the adapter's code.

**Cause.** A loop over own batches that is entered again after a caught error counts as a second loop. The restart had no error, so it came to the edit a loop sooner.

**Fix.** The edit's record says how many such loops were left early. A restart that has trained nothing in the epoch, and lacks no more loops than that, takes over the edit's count.

**Set aside.** Only accepting the name would give later loops the records of earlier ones.

**Test.** `test_a_restart_needs_no_retry_that_came_before_an_edit` in `test_state_edit_places.py`.
