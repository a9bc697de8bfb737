Closed: see [served weights](../weights-without-patched-kernels.md).

# A second copy mixes two versions

**Open.** Found by an independent test of the fixes. `torch.save({"tower": model.user, "model": model})` of an attached model has an old tower and the newest rest, if an earlier copy was made since the last call. Two threads that copy at once can do the same.

**Cause:** [a copy takes the newest version](copies_of_an_attached_model_stay_old.md) as it comes to the model. Nothing tells the model when a copy begins or ends, so a part that comes first looks like the rest of the earlier copy.

**Why that fix stays:** without it, every later copy has the first one's weights.

**Test:** `second_copy_mixes_two_versions.py`.
