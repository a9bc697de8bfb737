# `predict` refused the file that the model was trained on

**Found by** an independent test of [an earlier fix](one_rows_pair_changes_every_score.md). The file had decimal commas, prices such as `1.250` and versions such as `3.14`. Another had decimal points, and tags `3,5` beside `3.0`.

**Cause.** That fix let one cell of a row outvote the model's mark, and refused the file for the difference, even if the file was read by the model's mark.

**Fix.** A row is read alone only if the file's first lines choose a mark that is neither the model's nor the one that settles doubt for its separator. A model that noted no mark has none to outvote.

**Limit.** As before that fix, a file whose first lines show only the other mark is read by it, if each row does so too. So `1.250;3.14` may score otherwise as a file's only row, unless training noted that the column has versions.

**Tests.** The script of this name, `AFileWithTheModelsMarkIsScoredAsItWasTrained` and `TheModelsMarkMayComeWithAnotherSeparator`.
