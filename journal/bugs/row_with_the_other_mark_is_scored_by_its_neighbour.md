Closed in 0.10.0: see [the-trainer-is-told-its-columns.md](../the-trainer-is-told-its-columns.md).

# A row with the other mark is scored by its neighbour

**Open.** Found by an independent test of the fixes. A model has decimal points. The price `1,5` scores as 1.5 alone, and as a list beside a row with `2.5`.

**Cause:** a file that shows both marks is read by the usual one.

**Tried, and undone:** to refuse any row that reads otherwise alone. That [refused the very files that models were trained on](predict_refuses_the_file_that_it_trained_on.md).

**Test:** `row_with_the_other_mark_is_scored_by_its_neighbour.py`.
