# A restart with no `with` block stops early

**Found by** its authors. It is open, as the price of [letting an ended script run again](rerun_of_an_ended_script_fails_as_unfinished.md).

**Cause.** A run that is killed between two passes leaves the same records as one that ends there without `close()`. So its restart's [early stop](k18_restart_stops_early_on_the_newest_weights.md) is not refused, as in 0.8.0.

**Test.** The script of this name in tests/bugs, which is expected to fail.
