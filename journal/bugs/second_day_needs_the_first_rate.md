# A second day failed unless the first day's `--lr` was repeated

Found by an independent test of `train` and `predict`.

**Cause:** each run declared the tables with its own options, defaults included.

**Fix:** `train` takes the options of a model that exists, and refuses one that is given with another value, before it reads any data.

**Tests:** `tests/bugs/19-trainer-input/second_day_needs_the_first_rate.py` and `TrainCommandTest.AModelKeepsTheOptionsThatItWasMadeWith`.
