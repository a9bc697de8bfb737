# A closed follower refused a plain method

**Found by** an independent test of the fixes to the PyTorch adapter. It came with [the fix to served methods](served_models_method_uses_old_parameters.md).

**Cause.** A method that names a layer first asked for the newest version, also if it only read that layer's width.

**Fix.** Once the follower is closed, no method asks. One that calls the model or a part still raises there. One that reads a parameter finds that of the last call, as any other code does, and as in 0.8.0.

**Test.** The script of this name, and `test_serving_calls.py`.
