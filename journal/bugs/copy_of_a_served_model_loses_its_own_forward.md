# A copy of a served model lost its own `forward`

**Found by** its authors, as they tried copies of served models against 0.8.0. If a script had assigned `model.forward`, a copy used that of the class, with no error. No release had this.

**Cause.** A copy left out [the stand-in for a method](served_models_method_uses_old_parameters.md), and with it what that had replaced.

**Fix.** The copy gets what was replaced.

**Test.** `test_a_copy_of_a_served_model_keeps_a_forward_that_was_assigned` in `test_serving_calls.py`.
