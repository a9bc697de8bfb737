# `max_rows` took many workers' pushes for one

**Found by** an independent test of the tables' options. An id that every worker pushed to in every clock never got a row, if each round brought many new ids.

**Cause.** Every new row was put on trial, however many steps of its round had pushed to it.

**Fix.** Sums count each key's steps for such tables too. [The account](../ages-through-a-change.md).

**Test.** `MaxRows.ARowThatTwoStepsOfARoundPushToIsNotOnTrial`.
