Closed in 0.10.0: see [runs, verdicts and reads](../adapter-runs-and-verdicts.md).

# A restart chooses a worse best model

**Open.** It was found while fixing [the early stop](k18_restart_stops_early_on_the_newest_weights.md), and has the same cause.

Outside `epochs()`, a restart validates the newest weights after each pass that it skips. If it comes as far as the job has, the job cannot tell its verdicts from right ones: its best model, and its count of bad epochs.

**Considered.** Showing the old weights needs a copy of the model for each pass. Refusing any use of the model after a skipped pass would refuse each restart of a script that only prints its loss.

**Test.** The script of this name, which is expected to fail.
