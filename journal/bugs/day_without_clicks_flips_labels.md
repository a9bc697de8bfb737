# A day with no click was trained as all clicks

Found by an independent test of the clients and connectors. With the labels 1 and 2, a later file that had only 1 took a chance from 0.10 to 0.96.

**Cause:** each run decided afresh which label is the click, and a lone 1 passes for one. A forgotten `--positive` flipped a model too.

**Fix:** the model keeps its labels and its `--positive`. Labels that it knows mean what they did, and others that contradict it are refused. Taking the first run's click as a later run's `--positive` was simpler, but gives the same file another digest, so it would be trained twice.

**Tests:** `tests/bugs/19-trainer-input/day_without_clicks_flips_labels.py` and `ClickFormatsTest.ALaterRunReadsLabelsAsTheModelDid`.
