# A parallel download was trained twice

**Found by** an independent test of the passes over files. The sound row groups were trained under the temporary name, and
then all of the finished file.

**Cause.** A footer was taken as proof that a file is whole.

**Fix.** A file with holes waits ten seconds, and one with the temporary name of `aws s3` is waited for and then named. A
finished file with the footer and inode of one that is set aside is its good copy. Skipping the name in silence would have
lost logs with a date as their suffix.

**Test.** `parallel_download_trained_twice.py` in tests/bugs.
