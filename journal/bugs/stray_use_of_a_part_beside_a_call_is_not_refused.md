# A stray use of a served model's part was not refused beside a call

It was on the list of known bugs. The weights could be overwritten while that part computed.

**Cause.** A call may run its parts in other threads, so the guard is lifted for the whole process while any call runs.

**Fix.** A part that is called in a thread with no call of its own joins the call that is under way, and holds its version until it ends. In the main thread it is refused.

**Still open.** In any other thread it is not refused, so two uses in a row may have two versions, and a bare weight is not guarded at all. A call's own thread and a stray one do the very same things. Context variables do not reach a pool's threads, so only patching `Thread.start` and every kind of pool could tell them apart. Refusing both would break the models that an earlier release promised to serve. Such a program still gets the error whenever no call runs.

**Test.** `test_a_stray_part_beside_a_call_is_refused_or_keeps_that_calls_version`, and the open script of this name.
