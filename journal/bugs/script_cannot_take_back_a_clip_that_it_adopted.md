# A script could not take back a clip that it had adopted

- **Found by:** an independent test of the core.
- **How it showed:** An operator set a clip, and a second script named it. A third, with no clip and `replace_optimizer`, changed nothing, in silence.
- **Cause:** The third script is the same as the first, which may still run and be restarted. An earlier test had asked for just that reading of the same declarations.
- **Fix:** Either reading is a guess, so it is refused, with the step for each.
- **Test:** `test_a_script_from_before_an_operators_clip_is_refused_once_another_has_named_it`.
