Closed: see [served weights](../weights-without-patched-kernels.md).

# Each `attach` compiles the model again

**Open.** Found by an independent test of the fixes. A served model has `model.forward = torch.compile(model.forward, fullgraph=True)`. After the ninth `attach`, PyTorch's limit of compilations makes every call fail. 0.8.0 compiled it once.

**Cause:** compiled code is guarded by the identity of each part's stand-in for `forward`, and each `attach` makes new ones.

**Why the stand-ins stay:** without them, `forward()` serves old weights in silence. Keeping them from one link to the next was not tried.

**Test:** `each_attach_compiles_the_model_again.py`.
