# A few alike rows were drowned

- **Found by:** an independent test of the numerics.
- **How it showed:** With `bits=4` on 16 shards, the error was five times all that told the rows apart.
- **Cause:** A part of under eight rows was rotated, just because it could not be judged.
- **Fix:** Such a part keeps 8 bits.
- **Test:** `Rotated.RowsKeepEightBitsIfTheyAreTooFewToJudge`.
