# A worker's own pace

## The problem

The manual gave a step three of its worker's own. The worker's own was its last saved step, and a step that held the others froze that figure for a minute.
So a worker whose steps all took 1.5 s, among others of 0.1 s, was given up at every batch, was kept out for 2, 8 and 30 s, and saved 3 batches of 20. In a pass it saved none.
In lockstep, nothing but the fleet's median counted, and a lone trainer beside a logger had no median at all.

The same last step was the fleet's pace. After an outage every worker's last step had its length, and a hang then got twenty times that.

## The measure

Each worker now reports the second longest of its last eight cycles. It is kept in the worker, so a change of coordinator loses nothing. Only the last option was built, and the others were reasoned through the stories.

| option | why not |
|---|---|
| The last saved step, with retries | In a pass, another worker takes the retry. And one short last batch has the next step dropped |
| The median of the last three | A worker whose steps alternate loses every long one |
| The longest of the last few | One stall, or an outage, excuses the next hang |
| Save the slow step at a later clock | Its read would be older than the bound allows |
| **The second longest of eight, saved or not** | Two long steps are a pace, and one is a stall. Six short ones change nothing |

A dropped step may have hung for an hour, and its retry too. So it counts for 10 s at most, or for three of the worker's usual ones.
A retry's limit does not use the measure, since it grows by itself.

**Cost.** A worker that is steadily slow now sets the pace, as far as the bound says, also in a pass, where dropping it lost no data. Under a bound of 8, one of 1.5 s leaves a fleet of 0.1 s nine clocks for each of its steps, which is 60% of their pace.
That was already so for one that had slowed by degrees, or had begun before the others. A wider bound or async hides it, and `status` names it.

We first gave a reader its own pace too, and [one of 3 s then held the trainers](bugs/slow_reader_sets_the_trainers_pace.md). It gets none now if its batch would come again.

## Stalls

[A second stall within a minute](judging-workers.md) got half a second, even if the first had been borne. On shared cores that gave up healthy workers after 0.7 to 0.9 s.

| option | verdict |
|---|---|
| Always a whole second | A machine that freezes again and again would cost the others 7% of their pace by our count, where the story allows 5% |
| Also require that the others have waited half a second | The frozen workers of one machine, at different clocks, would each begin that wait afresh |
| **Half only within a minute of a death that held the others** | Built. It deletes the record of lapses |

A stall of over a second still costs its step under a bound. It looks like a frozen machine, which must not hold the fleet for 1.5 s.

## A loop's first step

It may wait for processes to start, or for code to compile. To give it `stuck_timeout` would let every worker that joins hold a fleet for 10 s, to save a step that others can train.
So the others wait 2 s for it, and a death there is no strike. The price is that a joiner with a long first step holds a fleet for 2 s, where it held it for under 1 s.

## A newcomer after a kill

A restarted worker with no name was weighed as one of two until its dead self was given up.

| option | why not |
|---|---|
| Leave whoever has hung up out of the weight | When many connections are reset, the rest would weigh several times too much. And the newcomer would still read as one of a fleet |
| Give the dead self up at once | Its connection may only have been reset |
| Hold every join while any worker has hung up | One that crashes in a loop would keep all others out |
| **Hold a new name while no trainer is connected** | Built. `connect` takes up to half a second longer after a kill, and up to 8 s if the coordinator is new too, which a bound made it wait before |

## A new coordinator in lockstep

It took a worker that it had yet to hear for one with no connection. It cannot know: a standby may have restarted. It now waits `idle_timeout` unless it has seen the connection end.
So workers that die together with the coordinator hold lockstep 9 s longer.
