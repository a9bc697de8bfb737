# A relaunch forgot the loss scale, and skipped batches

**Found by** an independent test of the PyTorch adapter. After a kill the scale was back at 65,536, so eight steps overflowed, and their batches counted as trained.

**Cause.** The ledger cleared the scale when its last worker had gone, at a restore, and in any round outside lockstep.

**Fix.** The ledger keeps the latest finite scale, in every mode and in checkpoints, and a restart of the run begins from it. Saving the scaler in `state` would not do: that is written only between loops.

**Test.** `tests/python/adapter/test_loss_scales.py`.

Our first fix gave the scale to any new process. An independent test of it trained 45 batches of NaN, which took the scale to 2e-9, and a mended script then learned nothing (`collapsed_loss_scale_outlives_the_run`). So a new run begins at `init_scale`, and so does a restart that finds a scale below 1.
