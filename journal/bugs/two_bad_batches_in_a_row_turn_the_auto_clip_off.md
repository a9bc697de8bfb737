# Two bad batches turned the automatic clip off

- **Found by:** an independent review of an unreleased fix.
- **How it showed:** The second was applied whole, and so were others 80 clocks later.
- **Cause:** Two high clocks counted as a lasting rise.
- **Fix:** A mature limit [only doubles in a clock](../rare-norms.md). Lone spikes that come again still pass, since rare labels look the same.
- **Test:** `Clipping.AutoCutsAFewBadBatchesInARowButFollowsALastingRise`.
