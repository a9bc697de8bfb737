# Three ways to lose sight of a rotated log

**Found by** following leads that an independent test of passes over files had left. Each has a test in tests/python/test_file_identity.py.

**A mirror.** `rsync` brings the new log before the rotated one. The new one was set aside as an edit, and stayed so until it changed.
It is now tried again whenever a file changes in which the old one may live on.

**A rollback.** A log that had grown or been compressed since was named as gone, though all its lines were trained again. The job now keeps how each undone text began.

**Logs with one banner.** A new file was compared with only the latest 32 lengths that began alike, so archives of the others were trained again. It is now compared with 1,024 that have left their paths, or fewer
if over 128 files come at once. Each costs a read of 32 KiB.

