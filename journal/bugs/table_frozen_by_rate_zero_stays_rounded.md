# A table at rate 0 stayed rounded

- **Found by:** an independent test of the numerics.
- **How it showed:** It was read in 4 and 8 bits for the rest of the run.
- **Cause:** One push at a rate above 0 marked a table as trained for good.
- **Fix:** `auto` [no longer rounds reads](../exact-reads.md). That mark is gone.
- **Test:** `AutomaticBits` in `tests/client/rounding_test.cc`.
