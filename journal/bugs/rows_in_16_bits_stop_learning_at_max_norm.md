# Rows in 16 bits stopped learning at their `max_norm`

- **Found by:** an independent test of the numerics.
- **How it showed:** They stayed a third of their length from where the gradient pointed.
- **Cause:** Near the limit each weight was cut towards zero, which left nothing to round at random.
- **Fix:** An update is scaled to a 128th under the limit, and then rounded at random.
- **Test:** `test_rows_in_16_bits_go_on_turning_at_their_max_norm`.
