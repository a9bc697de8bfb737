# A slow worker's large read stalls the job

**Found by** its authors, who had noted it as a limit. With one replica, a healthy worker stalled while another read 128 MB at 10 Mbit/s.
With three replicas, three such readers on one machine stalled nobody. We did not find out why.

**Cause.** A replica's [tables stand still](slow_reader_stalls_the_job.md) until the last piece of a worker's answer is made.

**Fix.** The read is refused once it has [held up another worker](../unheard-time.md#a-replicas-pause-was-charged-to-its-reader) for `stuck_timeout`.

**Test.** `tests/bugs/47-waits/slow_workers_large_read_stalls_the_job.py`.
