# exclude did not know the files that 0.9.0 had trained

**Found by** an independent test of upgrades.

**Cause.** Their records have only the end of a path.

**Fix.** The rest is recovered, and confirmed by the path's hash. Where that fails, the refusal says so. See [the design](../what-a-pass-leaves-out.md).

**Test.** tests/python/test_stored_bad_days.py.
