# A loop from the cursor trained pending steps twice

**Found by** an independent test of the core. With no fault, a loop that was left and begun again at `worker.cursor` trained its last batches twice.

**Cause.** The cursor was that of the last step known to be saved, while later ones were on their way.

**Fix.** `Worker::cursor` waits for the fate of the latest step with a cursor, so C, C++, Python and PyTorch all get it. It keeps that step's timeout. A closed or replaced worker answers at once.

**Rejected.** To answer with the last cursor that was pushed: a script may commit it to a queue, and the step may yet be dropped.

**Cost.** A script that reads the cursor after each push waits for each commit. In an outage the read waits too.

**Test.** The script of this name, and `WorkersTest.TheCursorWaitsForStepsOnTheirWay`.
