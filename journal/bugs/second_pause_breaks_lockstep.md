# A second pause parted ranks that had paused together

**Found by** an independent test of the core. The quicker rank pushed its clock and paused again, and the step was saved without the rank that still validated.

**Cause.** A beat named the clock of the latest pause. The coordinator needs to know whether a pause came before the step that waits.

**Fix.** The beat names the last clock that was pushed after a pause. Only a push changes that, and in lockstep the next push follows the commit.

**Test.** The script of this name in `tests/bugs/37-barriers-and-stops`, and `tests/sim/pauses_test.cc`.
