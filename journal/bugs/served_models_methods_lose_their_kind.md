# A served model's methods lost their kind

Found by an independent test of the fixes to the PyTorch adapter. After `follow`, an `async def` was no coroutine function, and `typing.get_type_hints` raised. No release had this.

**Cause:** [the stand-in for a method](served_models_method_uses_old_parameters.md) lacked three attributes by which `inspect` knows a function.

**Fix:** it has them.

**Test:** `tests/bugs/42-changed-and-served-models/served_models_methods_lose_their_kind.py`.
