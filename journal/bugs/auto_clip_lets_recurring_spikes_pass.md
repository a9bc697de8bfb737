# The automatic clip let recurring spikes pass

- **Found by:** an independent test of the fix for rare labels, which had caused it.
- **How it showed:** After one bad batch of 10,000 times the usual norm, every smaller one was applied whole.
- **Cause:** Any lone spike might be as large as the largest before it, for ever.
- **Fix:** It must be of a size that has come before. Bad batches of one size still pass, as a label would. [The numbers](../rare-norms.md#bad-batches-that-recur).
- **Test:** `tests/bugs/38-previews/auto_clip_lets_recurring_spikes_pass.py`, and `Clipping.AutoLetsALoneSpikeComeAgainButNoLargerOne`.
