# A script's optimizer, and the one in force

## The problem

A declaration with `replace_optimizer` is sent again at each restart of each worker, and only the first may change the table. 0.10.0 knew a repeat by comparing it with the
table's present optimizer, and let the clip and the rate be any of 32 former ones. That is a guess, and it failed both ways. After an operator's `table set eps=`, a restart
looked new, and wiped the state. A script that took its own clip back looked like a restart, and was ignored.

## The choice

Each table's record has two optimizers. Scripts write one, when they make the table or give `replace_optimizer`. The other is in force, and operators change only that.
A declaration replaces the optimizer if it equals neither. If it equals the one in force it is only noted, so that a script which has followed one change of an operator's is safe from the next.
The earlier script may still run, so what it named is kept too, until a script replaces the optimizer. [That is refused](bugs/script_cannot_take_back_a_clip_that_it_adopted.md) while the last script's is in force.
An operator's clip stays through a replacement, unless the script has changed its own.

| option | why not |
|---|---|
| Remember every optimizer that a declaration has put in place | A script could never go back to an earlier one, which was one of the bugs |
| Keep only the first and the present value of every option | A script that has followed an operator's first expiry would be refused after the second. No declaration can change those options, so their history guesses nothing. Old logs need its code anyway |
| Count the rate of `paceline lr` as in force | The adapter advises to run `paceline lr` before a launch with a new rate, and `reset_state` would then again reset nothing |

A table of 0.10.0 does not know who changed its clip or rate. So a declaration that would be a repeat by the old rule and a change by the new one is refused, with both remedies.
If an operator changed another of its optimizer's options before the upgrade, the job cannot know, and the changelog has the step.

## All tables or none

The adapter replaces many tables, one command each. It checked the formulas ahead in its own process, but not the room, so a launch could fail with half of the state gone.
It now sends all the changes as one trial, which the ledger runs on copies against the same room. That replaced the check in the client.
One command that made them all would have needed rounds that alter many tables, in every replica. Room that others take between the trial and the changes can still fail a launch halfway.

The cost is one more round for a launch that replaces several optimizers, and about 50 bytes for each table in the ledger.
