Closed in 0.10.0: see [runs, verdicts and reads](../adapter-runs-and-verdicts.md).

# A restart validates part of a scoring pass

An independent test of the clients found it. An epoch validates over a `Pass` with `skip()`, and is killed. The restart scores only the rest, or nothing, and `state` keeps that loss. **Open.**

**Cause:** a skipped batch counts as done in its pass, and the script's sum has died with the process.

**Weighed:** handing the batches out again would break a script that scores each item once, as for a file of predictions. A refusal would stop that script too, and a late rank, for good: nothing tells whether a sum has been lost. A change of `state` after the pass is no sign, since a count of epochs changes too.

**What it needs:** the script must say that a pass is for validation, and the job must then begin it anew for each launch that lacks the epoch's verdict. That is a new option, and a change of the ledger's rules.

**Test:** `tests/bugs/44-epoch-state/restart_validates_part_of_a_scoring_pass.py`.
