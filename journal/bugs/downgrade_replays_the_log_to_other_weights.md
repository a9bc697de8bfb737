# Release 0.8.0 replayed this release's log to other weights

**Found by** an independent test of the operator's tools, before the release. After a downgrade, a write that the job had turned down replaced an acknowledged one.

**Cause.** The ledger's rules had gone from 8 to 9, but a release looks only at a file's format, and that was unchanged. So 0.8.0 skipped the fields that it did not know.

**Fix.** The storage format is 6, and a checkpoint's is 3. Their bytes are laid out as before.

**Cost.** Release 0.8.0 refuses this one's checkpoints too, so take one before an upgrade that you may want to undo.

**Test.** `FormatNumbers.RiseWithTheLedgersRules` fails if the rules rise alone. The tests have no earlier release to run, so the refusal by 0.8.0 was checked by hand.
