# `model.to()`, or a look at a `state_dict()`'s names, hid the use that followed

**Found by** an independent test of an unreleased fix for [harmless_touch_before_load_is_refused](harmless_touch_before_load_is_refused.md).

**Cause.** Both sprang the parameters' traps without counting as a use, and a model with no table has nothing else that shows one.

**Fix.** The traps are set again after either.

**Test.** The script of this name.
