# A served model's method used old parameters

Found by an independent test of the PyTorch adapter. `model.forward(x)` mixed two versions, and a method that called no layer stayed at the first for good.

**Cause:** only `model(x)` and the calls of parts moved the model on.

**Fix:** the `forward` of a script's module is a call. Its other methods that name a weight, buffer or part move the model to the newest version as they begin.
They hold no version, since one that serves in a loop would then never get another. So they need `snapshot()` for one whole version, as parts do.
A trap on the parameters was weighed and dropped: it would have to be set after every call, while other threads use them.

The first attempt broke `torch.export`, which reads `forward.__code__`.

**Cost:** with `attach`, a round trip for such a method outside a call.

**Test:** `tests/bugs/42-changed-and-served-models/served_models_method_uses_old_parameters.py`.
