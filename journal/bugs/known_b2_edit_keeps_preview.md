# A parameter that was changed before `break` kept its preview

**Found by** the developers, and shown by an independent test of the PyTorch adapter.

**Cause.** A changed parameter is never read again, so its other elements stayed at values that the job never had.

**Fix.** The changed elements are noted as the step ends, and put back on top of the next read.

**Test.** The script of this name.
