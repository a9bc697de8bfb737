Closed in 0.10.0: see [runs, verdicts and reads](../adapter-runs-and-verdicts.md).

# A run of 0.8.0 is resumed with that release's mistakes

**Found by** an independent test of the upgrade. It is open.

**Cause.** Three fixes go by records that 0.8.0 did not write.

**Why it stays.** Its records do not say whether a loop before an edit trained or scored, and passing over a validation would give it no batches. They do not say whether a launch made a repeatable edit at its top.
In Lightning's checkpoint, a scheduler that is one behind `global_step` may also be rightly so. A refusal would leave such a job no way on but 0.8.0, which resumes it in the same way. So the upgrade has a step for these.

**Test.** The script of this name in tests/bugs, which is expected to fail.
