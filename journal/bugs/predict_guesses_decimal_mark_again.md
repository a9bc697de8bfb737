# `predict` guessed the decimal mark afresh

Found by an independent test of the clients and connectors. A line had one score in its file and another alone, since 1.250 was then read as 1250.

The cause and the fix are those of [the split at decimal commas](predict_splits_at_decimal_commas.md): the model now keeps its mark.

**Test:** `tests/bugs/19-trainer-input/predict_guesses_decimal_mark_again.py`.
