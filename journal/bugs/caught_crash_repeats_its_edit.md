# Open: a script that catches its crash between loops repeats its edit

**Found by** the author of the fix of [preempted_launch_repeats_its_edit](preempted_launch_repeats_its_edit.md).

**Cause.** A launch that closes its worker or exits after a whole loop, with no exception in flight, counts as ended. Its restart then looks like the next day's run.

**Tried.** That fix covers a SIGTERM, and an exit from within a loop. Between loops neither sign is there, and an exit's code cannot be seen from within.

**Test.** The script of this name.
