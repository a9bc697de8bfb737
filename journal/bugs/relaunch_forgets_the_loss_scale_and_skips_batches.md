# A relaunch forgot the loss scale, and skipped batches

**Found by** an independent test of the PyTorch adapter. After a kill the scale was back at 65,536, so eight steps overflowed, and their batches counted as trained.

**Cause.** The ledger cleared the scale when its last worker had gone, at a restore, and in any round outside lockstep.

**Fix.** The ledger keeps the latest finite scale, in every mode and in checkpoints, and a new process begins from it. So a new run inherits the scale, and not `init_scale`. Saving the scaler in `state` would not do: that is written only between loops.

**Test.** `tests/python/adapter/test_loss_scales.py`.
