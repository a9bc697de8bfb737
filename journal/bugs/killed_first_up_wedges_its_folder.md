# A killed first `up` wedges its folder

**Found by** an independent test of the operator's tools. Three of 60 kills at random times left a folder that both `up` and `found` refused.

**Cause.** The secret and etcd's certificates were written before the job file, and without that they looked like somebody else's.

**Fix.** The file `job.unfinished` marks them as ours until the job file is written.

**Test.** `killed_first_up_wedges_its_folder.py` in tests/bugs.
