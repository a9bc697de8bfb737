# A closed follower refuses a method with a property

**Open.** Found by an independent test of the fixes for 0.9.0. Once its follower is closed, a served model's method also raises if it names any property.

**Cause:** any property may read weights. No fix has been tried.

**Test:** `tests/bugs/42-changed-and-served-models/closed_follower_refuses_a_method_with_a_property.py`.
