# The automatic clip ruined a model of rare labels

- **Found by:** our own trial, and then an independent test of the numerics.
- **How it showed:** The model predicted a hundredth of the true rate. After a tiny first norm, training stood still.
- **Cause:** The limit followed clipped norms, which were those of clocks with no click.
- **Fix:** [Lone spikes that come again pass](../rare-norms.md), and lasting norms lift the limit.
- **Test:** The `Auto` tests in `tests/ledger/clipping_test.cc`.
