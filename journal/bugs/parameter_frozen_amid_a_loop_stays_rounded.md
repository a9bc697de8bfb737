# A parameter stayed rounded after it was frozen

- **Found by:** an outside check of an earlier release.
- **How it showed:** For some steps after `requires_grad_(False)`, it was still read rounded.
- **Cause:** The bits followed the freezing only between steps.
- **Fix:** `auto` [no longer rounds reads](../exact-reads.md).
- **Test:** `AutomaticBits` in `tests/client/rounding_test.cc`.
