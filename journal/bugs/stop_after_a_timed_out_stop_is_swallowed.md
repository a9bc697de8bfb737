# A stop after one that had timed out did nothing

**Found by** an independent test of the core. A monitor's stop timed out, and took effect later. Its stop of the next phase returned, and the trainer went on.

**Cause.** The client kept the request that had timed out until `clear_stop()`, and sent it again with its old count of stops. A request after `clear_stop()` also had too low a count while the first was on its way.

**Fix.** The request is taken up only while the command queue holds it, as any other write is. A new one counts the stops that its worker has cleared. Only a granted request uses up a stopped
worker's right to mean the same stop, so a slow rank that tries again never ends the others' next phase.

**Tests.** The script of this name, and `test_a_stop_is_new_after_one_that_was_cleared_before_it_landed`.
