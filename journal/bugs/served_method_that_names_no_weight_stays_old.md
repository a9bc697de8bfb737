Closed: see [served weights](../weights-without-patched-kernels.md).

# A served method that names no weight stays old

**Open.** It was found by reading [the fix to served methods](served_models_method_uses_old_parameters.md). Release 0.8.0 has it too.

**Cause.** Only the names in a method's code say that it needs the newest version. They miss a parameter that it reads through a function, an index, `getattr` or `super()`, before it calls a part.

**Fixed for `forward`.** That of the model, and of each of the script's own modules, is a call whatever it names. `test_serving_calls.py` shows it.

**What failed.** To move on in every method needs no names. But a `collate` method then raised in a `DataLoader`'s forked processes, where 0.8.0 ran it. With `attach`, each plain method would also wait for the job.

**Test.** The script of this name, which is expected to fail.
