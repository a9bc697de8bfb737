# The automatic clip starved a rare label with many features

- **Found by:** an independent test of [the fix for recurring spikes](auto_clip_lets_recurring_spikes_pass.md), which had caused it.
- **How it showed:** With 26 ids in an example, the predicted rate fell to 0.14 of the true one.
- **Cause:** Spikes had [a budget](../rare-norms.md#bad-batches-that-recur) that balances only in one dimension.
- **Fix:** It is deleted.
- **Test:** `Clipping.AutoPassesALabelThatOutweighsTheClocksBetweenItsSpikes`.
