# A file that moved during a listing was trained again

**Found by** an independent test of the passes over files. 181 of 1,000 files were trained twice.

**Cause.** The walk found the file in both folders, and named the second as a twin.

**Fix.** Files of one size and time are looked at again after the walk. Fresh twins wait a second, since a move between disks
copies first.

**Test.** `moved_file_trained_twice.py` in tests/bugs.
