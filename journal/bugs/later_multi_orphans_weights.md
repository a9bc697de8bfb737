# The advice to give `--multi` cost a column its weights

**Found by** a reading of the trainer. After a day of 30 rows with `--multi`, the AUC of one file fell from 0.91 to 0.49.

**Cause.** With no option, a number is keyed by its bucket and as an id. With `--multi` it is keyed by its text.

**Fix.** The model records the kind that each column first had as a feature. If that was none, `--multi` only splits the cells, and the numbers keep their keys.

**Wrong guesses.** One way of keying for all would orphan the weights of existing models. Going by the kind of the run before would read one file in two ways, and so train it twice, once a run had given `--keep`.

**Test.** The script of this name, and `ALaterMultiKeepsTheKeysThatAColumnHas`.
