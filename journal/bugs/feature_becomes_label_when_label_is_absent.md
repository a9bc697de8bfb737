# A feature became the label of a file that lacked the label

**Found by** an independent test of `train`. With `--label 0`, an unlabelled export was trained on its first feature.

**Cause.** Under a header, the check looked only for the old label's name among the new columns.

**Fix.** A file is also refused if its label is a column that the model knows as something else, unless `--label` gives that name.

**Test.** The script of this name.
