# A forgotten name got wrong tickets in a rollback

**Found by** an independent test of rollbacks.

**How it showed.** A frozen worker's record was archived, and the job rolled back. On waking it was told "dropped" of a step that the job held, or "saved" of one that it never had.

**Cause.** A rollback replaces the archive, and with it the only record of how far that member came. The client guessed from the checkpoint's position, or from a successor's copy of it.

**Fix.** The ledger keeps that one fact apart from the archive, and the guess is gone: see [the design](../step-fates.md), which has the cost.
My first plan was to answer "unknown" here, but loops must go on by themselves after a rollback.

A fate that is truly forgotten used to stay "pending" for ever, and kept a loop from handing out later drops. It is now "unknown", and a loop raises once and can go on.

**Tests.** The script, `tests/ledger/ended_members_test.cc`, and `ForgottenWorker` in `tests/sim/step_fates_test.cc`.
