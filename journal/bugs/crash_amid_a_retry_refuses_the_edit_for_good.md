Closed in 0.10.0: see [stateful-sources.md](../stateful-sources.md).

# A crash amid a retry refuses the edit for good

**Open. Found by** an independent test of the fixes. An epoch retries its loop after a caught error, and crashes in the retry. Each restart trains the loop, and is refused at the named edit after it.

**Cause.** The retry counts as a second loop, and so has closed the gap after the first to edits. A restart [does without a retry](restart_without_a_retry_is_refused_its_edit.md) only if the job has the edit.

**Weighed.** Keeping the gap open after a loop that was left. A `break` looks like an error, so an edit that one rank alone comes to could then land amid the others' next loop. Doing so only for a loop over the same rows needs a record of retries that is written as they begin, which is a new stored format.

**Test.** The script of this name.
