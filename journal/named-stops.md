# A stop has a name

## The problem

Ranks that decide together each call `stop_job()`, and a slow one's call must not end the phase that the others have begun since. A monitor's call for that
later phase must end it. The two requests looked alike, so the client guessed from whether it had ever asked for a step, had looped since, and had asked before. The ledger refused what was still in doubt.
Each fix moved the fault. Three scripts in `tests/bugs/37-barriers-and-stops` were left: a stop that stopped nobody, one that took effect and was reported as refused, and a refusal that its own advice could not cure.

## The choice

The caller says which stop it means. A call counts as an earlier stop only if one of that name has reached the caller, which the ledger knows from the member that the caller first was.
What the caller has heard plays no part, so a cut link changes nothing, and a request that is sent again after its outcome was forgotten is harmless. The ledger keeps hashes of the latest 1,024 names, and refuses no stop.

A stop with no name is final, so a second one cannot hurt those that the first has reached. Early stopping, the usual case, needs no change. Only a script that calls `clear_stop()` must name its stops, and it is told so.

These were weighed, and not built:

| option | why not |
|---|---|
| A name is used once in a job's life | Tomorrow's run of the same script could not end its first phase |
| A name stops each worker once, whoever calls | A monitor that is started again could not stop a trainer which had cleared its predecessor's stop |
| Refuse a name that the caller has cleared | A late rank may rightly clear first and call then. The call logs that it has stopped nobody anew |
| `clear_stop()` waits for its own stop that timed out | It has no timeout, and would hang in an outage. It notes the name instead, and that stop counts as cleared when it comes, unless another has come with it |

As in 0.9.0, a repeat of the latest stop also reaches the workers that have connected since. A repeat of an older one does not, since they belong to a later phase.

## The held close

In lockstep, ranks that all pause before a clock take it together. One that had pushed that clock and closed after a stop waited for `start_timeout`, if the paused rank had cleared the stop.
The plan was to go on once all who have pushed are closing. That is too wide: a rank that validates faster, pushes the run's last step and closes would make the other take that step alone, at twice the weight.
So the coordinator goes on only if each of them closes with no step since a stop.

The first try changed only the rule for paused ranks, as the bug's first analysis had it, and the script still hung for all of its 30 s. The rank had left its pause and cleared the stop, so it was merely idle, and lockstep parks no idle worker.
The coordinator now says why it asks, and only then does an idle worker in lockstep agree. An old request, from before it cleared the stop, cannot part it from the others.

## Each name stops a worker once

The second of the options above was right after all. With a call from any unreached process counting as new, a restarted rank's `stop_job("warm-up")` ended the others' main phase, in silence.
And since `clear_stop()` cleared all stops so far, a rank that was a phase behind lost the next one, and never ended. The rule is now:

1. A call reaches the workers that are connected then.
2. A name stops each worker once, whoever calls and however often.
3. Each `clear_stop()` clears one stop, the oldest.

The ledger is as it was. Its views now list the named stops that a worker has not heard of, and the worker keeps the names that have reached it. That deleted the guess at a stop that was cleared ahead.
The price is the one that we had feared: a monitor that is started again needs a new name to stop the same trainer twice. A wrong stop is silent, and a missing one is plain to see.

A restarted rank that never makes the call itself is not stopped by a phase that ended before it came. The job cannot tell it from the first rank of tomorrow's run.
