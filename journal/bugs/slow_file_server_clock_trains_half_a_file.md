# Half a file was trained if the file server's clock was behind

**Found by** an independent test of the data sources.

**Cause.** The server's time was compared with the worker's.

**Fix.** Text with a time in the last 15 minutes must be seen to rest, unless the job knows its stamp. Watching all text
would add ten seconds to every first loop.

**What is left.** [The margin is now a day](clock_far_behind_trains_half_a_file.md). A clock that is further behind still
defeats the rest.

**Test.** `slow_file_server_clock_trains_half_a_file.py` in tests/bugs.
