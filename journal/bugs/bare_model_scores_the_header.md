# `predict` scored a header if the model's data had none

Found by an independent test of the clients and connectors.

The cause and the fix are those of [the other lines that are no rows](predict_scores_lines_that_are_no_rows.md). It is refused and not skipped, since its names do not say
that the columns are in the model's order. A header with no label's column has [a fix of its own](header_without_label_is_scored.md).

**Test:** `tests/bugs/19-trainer-input/bare_model_scores_the_header.py`.
