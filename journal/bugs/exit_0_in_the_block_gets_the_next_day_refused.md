# `sys.exit(0)` in the block got the next day refused

**Found by** an independent test of this release's fixes. A daily script with a repeatable edit at its top ran only every second day.

**Cause.** Any exception counted as a crash, even `SystemExit(0)`, or one that was being handled before the launch began.

**Fix.** Neither does, once the last loop has run out. An exit from a signal's handler still cuts the launch short, whatever its code.

**Cost.** None.

**Test.** The script of this name, and `test_state_edit_places.py`.
