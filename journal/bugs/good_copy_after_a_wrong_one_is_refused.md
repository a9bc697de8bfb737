# A good copy of text was refused after a wrong one

**Found by** following a lead of an independent test: damaged text that is partly trained cannot be mended by a copy of another size.

That much is no bug. The job keeps no hash of the trained pieces, so the copy is set aside as edited, and nothing is trained twice. But a copy of the right size was then set aside too.

**Cause.** The wrong copy had the damaged file tried again and set aside as gone, and only damaged text can be mended by other bytes.

**Fix.** A part remembers that it was damaged. The manual says how to take out a bad line and keep the size.

**Test.** `test_text_is_mended_by_line_ends_in_place_of_a_bad_line` in tests/python/test_bad_files.py.
