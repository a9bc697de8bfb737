# The upgrade from 0.7.0 left a half-trained log

**Found by** a test of the manual's stated limits. 200 of a log's 400 rows were set aside.

**Cause.** The part of a grown log left out the lines of its shorter forms. The workers of 0.7.0 found those by comparing bytes, and later ones did not.

**Fix.** The job gives a worker the lengths and marks that such a part has, and the worker finds the same start.

**What is left.** Compressed growth, a log that has grown again, and a part that 0.8.0 has already set aside stay aside, and are named.

**Tests.** The script of this name, and `test_the_half_trained_growth_of_a_log_goes_on`.
