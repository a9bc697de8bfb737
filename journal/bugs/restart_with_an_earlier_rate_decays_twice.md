Closed by [a schedule that is told](../told-schedules.md).

# A restart with an earlier rate decays twice

**Open.** Found while fixing [a restarted rank's rate](restarted_rank_trains_at_another_rate.md). A script makes its optimizer with the rate from a checkpoint of its own that is behind the job's state, or ahead of it. `epochs()` takes that for a new base, where 0.8.0 put the job's rates back.

**Cause:** such a launch and one whose user has lowered the rate to that number are the same program on the same job.

**Why it stays:** one of the two must be wrong or refused. A refusal would hit every relaunch with a new rate once the schedule has moved, and no argument lets a script say which it means. A stored list of the reached rates would mend only checkpoints from an epoch's end that are behind.
The changelog's upgrade step is to name the base.

**Test:** `tests/bugs/41-rates/restart_with_an_earlier_rate_decays_twice.py`.
