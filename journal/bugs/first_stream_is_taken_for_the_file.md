# The first stream of compressed text was taken for all of it

**Found by** a review of the design.

**Cause.** Compressed text never rested, though it is valid after each stream.

**Fix.** All text rests, which delays a fresh compressed file by ten seconds.

**Test.** `test_the_first_stream_of_compressed_text_is_not_taken_for_all` in tests/python/test_file_faults.py.
