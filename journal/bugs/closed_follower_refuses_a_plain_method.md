# A closed follower refuses a plain method

**Open.** Found by an independent test of the fixes to the PyTorch adapter. It came with [the fix to served methods](served_models_method_uses_old_parameters.md).

**Cause:** a method that names a layer first asks for the newest version, also if it only reads that layer's width.

**Why the fix stays:** without it, such a method can serve old weights in silence.

**Test:** `tests/bugs/42-changed-and-served-models/closed_follower_refuses_a_plain_method.py`.
