# A column of zeros in sparse rows got 4 bits

- **Found by:** an independent test of the numerics.
- **How it showed:** With `bits=4` and rows that were four fifths zeros, Adagrad trained a column with no gradient on the rotation's noise.
- **Cause:** The check compared the columns' mean exponents, which the many zeros made alike.
- **Fix:** It also compares the values that are not zero, and a column that has none keeps the part in 8 bits.
- **Test:** `Rotated.RowsThatAreMostlyZerosKeepEightBitsIfAColumnIsMaskedOrFarSmaller`.
