# A preview ignored the clip when two biases cancelled

- **Found by:** an independent test of the numerics.
- **How it showed:** Under a limit of 1, a preview moved two biases by 100.
- **Cause:** Every dense table began at the sketch's first float, with the same signs in every clock.
- **Fix:** Each table has its own offset. That alone would leave one pair in 512, so a small dense table is repeated over the whole sketch. Spreading narrow rows over 16 floats too made a few of them 2 to 3% off where they had been exact, so two rows of width 1 still meet in one pair of 512.
- **Test:** `Sketch.HoldsForTwoSmallTablesWithTheSameGradient`.
