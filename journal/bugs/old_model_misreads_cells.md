# An old model still misreads some cells (open)

It is what three fixes leave: of [spellings](another_tools_spelling_changes_scores.md), [lists of one name](list_of_one_name_is_split_at_its_space.md) and [spaced ids](spaced_ids_are_read_as_one_number.md).

**Why it stays:** a model of 0.8.0 has its weights under the keys of the old reading, perhaps under both spellings, and its passes are named by a digest of those keys. The new reading would change its scores, and train its old files again.

**Tests:** `tests/bugs/51-stated-limits/old_model_misreads_cells.py`, and `tests/bugs/19-trainer-input/upgrade_keeps_how_cells_are_read.py` for what is kept.
