# A second `attach` dropped an assigned `forward`

Found by an independent test of the fixes, before their release. A script assigned `model.forward` after `attach`, to add a sigmoid. Attached again, the model served logits.

**Cause:** ending the first link removed whatever the module had under that name.

**Fix:** it removes only its own stand-in.

**Test:** `second_attach_drops_an_assigned_forward.py`.
