# A laggard read hot rows in 4 bits

- **Found by:** an independent test of the numerics.
- **How it showed:** A worker with no preview got even the hottest rows in 4 bits.
- **Cause:** Early rows counted on a preview to replace the hot ones.
- **Fix:** `auto` [no longer rounds reads](../exact-reads.md).
- **Test:** `AutomaticBits` in `tests/client/rounding_test.cc`.
