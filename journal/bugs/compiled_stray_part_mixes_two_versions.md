# A stray part that was compiled in place mixed two versions

An independent review found it.

**Cause.** Such a part is called through another method than the one that [the guard](stray_use_of_a_part_beside_a_call_is_not_refused.md) wrapped.

**Fix.** Both are wrapped, as for the whole model.

**Test.** `test_a_stray_part_beside_a_call_is_refused_or_keeps_that_calls_version`.
