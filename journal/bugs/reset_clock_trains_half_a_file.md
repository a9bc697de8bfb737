# Half a line was trained if the file server's clock was reset

**Found by** a test of the manual's stated limits.

**Cause.** Text [needed no rest](clock_far_behind_trains_half_a_file.md) once its time was a day old.

**Fix.** Text that ends in mid-line must be seen to rest, whatever its time. The first read waits for that, so files keep their order.
If it changes meanwhile, its time is not believed again.

**Cost.** A process waits up to ten seconds for a listing with old text that lacks its last line end.

**Open.** Text whose writer pauses at the end of a line is still taken. Its rows are whole, and the grown file is set aside and
named. Only a rest for all text would end that, at ten seconds for every first loop.

**Tests.** The script of this name, and `reset_clock_takes_a_log_between_lines.py`, which is open.
