# A part with no served weights was refused beside a call

An independent review found it.

**Cause.** The [guard of parts](stray_use_of_a_part_beside_a_call_is_not_refused.md), which no release had yet, took any buffer for a served one.

**Fix.** It is only on parts that have a served tensor or a table.

**Test.** `test_a_stray_part_beside_a_call_is_refused_or_keeps_that_calls_version`.
