# Text was taken half written if its file server was a day behind

**Found by** an earlier test of the data sources.

**Cause.** A time that old counted as proof of a rest.

**Fix.** Only the file server's own times can prove one. See [the design](../what-a-pass-leaves-out.md).

**Test.** `test_text_rests_though_its_file_server_is_days_behind` in tests/python/test_file_identity.py.
