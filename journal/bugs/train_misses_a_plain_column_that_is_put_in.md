# train misses a plain column that is put in

**Open.** Found by an independent test of the fixes for files, as a gap in judging columns by their values. [That attempt](train_refuses_a_column_at_the_end_beside_a_day.md) is undone,
so this is a case of [train_and_predict_guess_without_a_header](train_and_predict_guess_without_a_header.md), whose script shows it.
