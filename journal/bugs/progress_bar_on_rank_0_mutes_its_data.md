# A progress bar on one rank muted its data

Found by an independent test of the PyTorch adapter. With `tqdm(loader)` on rank 0 alone, the job learnt 0.996 where one process learns 0.5.

**Cause:** only a bare, ordinary `DataLoader` was counted. The servers weigh any other step as one example, and nothing compared workers.

**Fix:** a loader is counted through `tqdm`, which hands its batches on one for one. Any other wrapper may split or join them, so it stays uncounted.
Before a loop's first push, a worker that is not alone compares its kind with the job's record. It is refused if a live worker has the other kind in the same loop, or if neither has ever had the other's.
A loop may not change its kind either, unless its worker is alone in lockstep.

**What was considered:** the length of a batch's first tensor is a guess. The servers cannot weigh such a step up, since they get sums. Refusing every mix in a job would stop a script that has a list in one loop and a loader in the next.
Such a script's kinds can still meet if a restarted rank [begins its own batches again](../../tests/bugs/35-own-batches/kill_amid_own_batches_trains_them_again.py) beside the others' later loop.

At first, a rollback in a loop's first batch made that write raise `RolledBack`. It is now left to the repeat of the step.

**Cost:** with several workers, a read for each worker and a commit for each loop.

**Test:** `tests/bugs/40-weighing-and-expiry/progress_bar_on_rank_0_mutes_its_data.py` and `tests/python/adapter/test_loop_examples.py`.
