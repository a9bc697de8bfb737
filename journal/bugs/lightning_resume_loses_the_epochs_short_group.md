# Lightning's resume loses the epoch's short group

An independent test of the clients found it. With `accumulate_grad_batches=4` and 11 batches, a resume from within an epoch left that epoch's last three untrained, and the fit raised `StepDropped`.

**Cause:** the loop was told that Lightning would leave it after the epoch's whole length, though a resumed epoch draws only the rest. So the last batch did not end its group.

**Fix:** the limit is the length less the batches that Lightning has completed. Its count of `ready` ones would not do, since with `dataloader_iter` that has the batch in hand.

**Test:** `tests/bugs/44-epoch-state/lightning_resume_loses_the_epochs_short_group.py`.
