# Workers kept a piece of every compressed file

**Found by** an independent test of the passes over files. Each grew by 370 MB over 90 files.

**Cause.** A stream was closed only after the file's last piece.

**Fix.** It is closed when the worker turns to another file.

**Test.** `compressed_files_leak_memory.py` in tests/bugs.
