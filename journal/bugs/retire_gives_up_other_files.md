# `retire` gave up other files

**Found by** an independent test of the passes over files. A whole path also retired another day's file.

**Cause.** Text was matched by its base name.

**Fix.** The ledger keeps a hash of each file's path, and refuses a name that fits several. The paths themselves would have
halved the files that a pass can take at once.

**Test.** `retire_gives_up_other_files.py` in tests/bugs.
