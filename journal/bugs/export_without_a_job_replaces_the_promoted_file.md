# An export that named no job replaced the promoted file

It was on the list of known bugs. `export FILE --from ...` overwrote it.

**Cause.** Only the job knows what is promoted.

**Fix.** With no job, [no file is replaced](../replacing-exports.md).

**Test.** `test_an_export_that_names_no_job_replaces_no_file`.
