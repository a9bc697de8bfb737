# Checkpoints that were set aside counted towards `--keep`

Found in a review. They left the series but not its list of numbers, so too few were kept. They now leave both. `TakeTest.CheckpointsThatAreSetAsideTakeNoPlaceInTheSeries` shows it.
