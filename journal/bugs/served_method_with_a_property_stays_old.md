# A served method with a property stayed old

Found by an independent test of the fixes to the PyTorch adapter. A method that reached its weights through a property served the first version for good.

**Cause:** [only methods that name a weight or a layer](served_models_method_uses_old_parameters.md) moved the model on.

**Fix:** so do those that name a property.

**Test:** `tests/bugs/42-changed-and-served-models/served_method_with_a_property_stays_old.py`.
