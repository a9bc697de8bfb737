Closed in 0.10.0: see [files-and-tables-are-told.md](../files-and-tables-are-told.md).

# A batch loses ids that pandas stored as a range

**Open, and mended in part.** Found by an independent test of the clients. A batch that was as long as its first file got that file's ids as the index of its `to_pandas()`, whatever its rows were. Any other gets 0, 1, 2... So it was in 0.8.0.

**Cause:** pandas keeps an index of consecutive ids only in the file's note, as a range, and pyarrow gives that to any table of its length.

**Mended:** a shuffle, or a join of files with different notes, drops a range that has a name or does not count 0, 1, 2... Such a batch is then numbered like all others, with no name.

**What is left:** the ids are lost, since a note cannot list them. A column could, but it would appear in the batches of scripts that do not use pandas. And the join cannot tell one whole file from unshuffled parts of files with the same note, so those keep the range.

**Tests:** `tests/bugs/45-files/batch_gives_rows_other_ids_in_a_range_index.py`, and `test_rows_that_have_moved_do_not_get_the_range_of_a_file` in `tests/python/test_file_faults.py`.
