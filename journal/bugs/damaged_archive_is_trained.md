# `train` accepted damaged archives

**Found by** an independent test of `paceline train`. Members of a zip or tar were left out, and a garbled row of a tar.gz
was trained.

**Cause.** libarchive takes a damaged header for the end, or skips it, and nothing read on to the checksum.

**Fix.** Unpacking is a stage of its own, which is drained. A tar must end in zeros alone, and a zip must list as many
members as were read. So tars that were joined with `cat` are refused.

**Test.** `damaged_archive_is_trained.py` in tests/bugs, and `PackedFileTest`.
