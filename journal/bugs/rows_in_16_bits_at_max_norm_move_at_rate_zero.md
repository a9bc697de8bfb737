# Rows in 16 bits moved at rate 0

- **Found by:** an independent review of an unreleased fix.
- **How it showed:** Rows at their `max_norm` shrank by 0.6%.
- **Cause:** They were scaled to leave room for rounding, with nothing to round.
- **Fix:** A row that is exact in 16 bits gets no such room.
- **Test:** `test_rows_in_16_bits_stand_still_at_their_max_norm_at_rate_zero`.
