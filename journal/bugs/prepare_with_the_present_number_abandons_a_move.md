# `--prepare` with the present number abandoned a move

An independent test of resharding found it. It succeeded, and prepared nothing.

**Cause.** The option was not looked at for that number.

**Fix.** It is refused.

**Test.** `test_the_present_number_cannot_be_prepared`.
