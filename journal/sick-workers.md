# Idle, stalled and cut workers

## The problem

One worker could stop the fleet in three ways, each reproduced with default settings. One that loaded data for 25 s
held everyone for 25 s. One that was cut from a single primary cost 10 s, died, rejoined in 30 ms and did it again, which
left the others 4% of their pace. And a batch of 12 s was dropped by each worker in turn, so its pass never ended.

## The options

A shorter `stuck_timeout` would have cured the first two and made the third worse, since every slow step would be lost.
What a timeout may be depends on what acting on it costs, so each worker tells the coordinator what it is doing.

| the worker | what going on costs | so the fleet waits |
|---|---|---|
| Has no step open | Nothing, if it agrees. It is *parked* by a committed round, and so is not live | 4 steps |
| Is in a step whose batch is handed out again | That step's compute | 6 steps |
| Is in a step that nobody would redo | Data | 2 s of real waiting |
| Is in a batch that was dropped before | The pass might never end | For as long as it takes |
| Cannot reach a shard that others reach | Nothing more: it cannot work | Not at all, and it stays out until it can |

Parking needs the worker's consent, since the request may arrive after it has begun a step. The mark of a slow batch is
in the ledger, so that it survives a change of coordinator and whoever retries the batch.

## What the simulator found

- Time in which nobody waited counted as a stall, so a switch out of async killed workers at once.
- After an outage, the last worker to withdraw its complaint was taken to be cut off.
- A read that hung on sick servers counted as the worker's own time.
- A laggard that had skipped past the window waited for ever on idle workers, since only the bound was thought to hold anyone.

## Three more, and one rule

The rules for parking and for dropping a step had grown apart, and each had its own idea of whose time it was. They are now one
function, `HasStalled`, over one timer. Three faults lay in what that timer counted.

- A step that waited for the rest of its host group counted as pushed. So when a machine's workers died between two of their
  reports, nobody seemed to hold the gate, and they got `idle_timeout`: 9.8 s. Only a step that could be sealed counts now.
- A read stopped being an excuse once the worker complained of its shard. The complaint ended, the time stayed, and the next
  stall of any length was fatal. The seconds that *others* wait still run then, since a cut worker must go in the end.
- The last beat was believed until the next, however late. It now vouches for 150 ms, and past that only silence is judged. For
  the same reason the grace on full links no longer needs the flag `transferring`, which the late beats were carrying.

We meant to end with one number of steps for everything. With six, a worker whose loader takes five steps holds the fleet for two
of them, where parking after four costs one. With four, a step of a pass is dropped sooner than was promised. So both numbers stay.

## The result

`paceline bench sick-worker`, one run each: 40 workers with steps of 0.1 s, one of them out for a minute. The others'
pace is against a run with no fault.

| fault | longest gap | the others' pace |
|---|---|---|
| Hangs in a step that nobody would redo | 2.1 s | 96% |
| Frozen | 0.2 s | 99% |
| Cut from a primary | 0.4 s | 99% |

The loader now costs 0.2 s. A worker that slows down by degrees is still waited for, as the bound says, up to `stuck_timeout` a step.
