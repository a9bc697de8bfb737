# Half a file was trained if the file server's clock was 20 minutes behind

**Found by** a test of the manual's stated limits.

**Cause.** Text [needed no rest](slow_file_server_clock_trains_half_a_file.md) once its time was 15 minutes old. A clock that
drifts, or that was set to another zone's time, is easily further behind.

**Fix.** The margin is a day. So a loop that finds new text from the last day waits ten seconds for it.

**What is left.** [A clock that was reset](reset_clock_trains_half_a_file.md) is further behind still. The time of a file's last change
comes from the same clock, and asking the server for its time takes a write to a folder that may be read-only.

**Test.** `clock_far_behind_trains_half_a_file.py` in tests/bugs.
