# Rounded reads broke constraints

- **Found by:** an independent test of the numerics.
- **How it showed:** A clamped table read as negative, and rows as longer than their `max_norm`.
- **Cause:** Nothing constrained a row after it was rounded.
- **Fix:** `auto` [no longer rounds reads](../exact-reads.md). Under a number of bits, the worker constrains what it has read.
- **Test:** `test_a_rounded_read_stays_within_them`.
