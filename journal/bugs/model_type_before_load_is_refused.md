# A late rank was refused a load after `model.type()`

**Found by** an independent test of the fix of [harmless_touch_before_load_is_refused](harmless_touch_before_load_is_refused.md).

**Cause and fix.** `type` was missing from the calls that move a module and show the script no value.

**Test.** The script of this name.
