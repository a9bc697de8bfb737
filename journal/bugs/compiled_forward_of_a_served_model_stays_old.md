Closed: see [served weights](../weights-without-patched-kernels.md).

# A served model's compiled `forward` stays old

**Open.** Found by an independent test of the fixes. `torch.compile(model.forward)` serves the weights of the `attach` for good. 0.8.0 does so too.

**Cause:** the stand-in for `forward` does nothing while it is compiled, so that a compiled model stays one graph.

**Not tried:** to begin a call there too. That breaks the graph, so `model.forward = torch.compile(model.forward, fullgraph=True)`, which is sound, would fail.

**Test:** `compiled_forward_of_a_served_model_stays_old.py`.
