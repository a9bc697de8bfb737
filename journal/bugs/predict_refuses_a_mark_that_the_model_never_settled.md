Closed in 0.10.0: see [the-trainer-is-told-its-columns.md](../the-trainer-is-told-its-columns.md).

# `predict` refuses a mark that the model never settled

**Open.** Found by an independent test of the fixes. A model was trained on whole numbers between semicolons. A file with decimal points and three decimals is refused, and 0.8.0 scored it.

**Cause:** a model records the usual mark even if no cell showed one, and only its last file's. [The refusal](one_rows_pair_changes_every_score.md) takes that for learnt. To tell them apart, the record needs another field.

**Why the refusal stays:** without it, one stray cell changes every score in silence.

**Test:** `predict_refuses_a_mark_that_the_model_never_settled.py`.
