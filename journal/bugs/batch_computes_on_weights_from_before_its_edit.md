# A batch read the weights from before its clamp

**Found by** an independent test of the PyTorch adapter.

**How it showed.** In lockstep with a host group, about 1 batch in 60 was computed on unclamped weights.

**Cause.** A worker that found the clamp made wrote nothing. Only its observer had seen that version, so its step accepted the group's older copy.

**Fix.** After a block, a worker that has seen a new edit sends an empty command, and its reads are no older than that.

**Cost.** One more commit for a block after any edit.

**Test.** The script `batch_computes_on_weights_from_before_its_edit.py`.
