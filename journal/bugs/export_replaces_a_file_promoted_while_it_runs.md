# An export replaced a file that was promoted while it ran

An independent test of backups and promotion found it. Both commands succeeded, and the validated weights were gone.

**Cause.** The export asked the job only as it began.

**Fix.** See [the design](../replacing-exports.md).

**Test.** `test_a_promotion_during_an_export_keeps_its_file` and `test_a_file_that_is_being_replaced_is_not_promoted`.
