# Barriers are seats in the ledger

## The rule

A worker's record in the ledger has one **seat** at each barrier that its process has named, with the number that it has come to. Only that worker moves
its seat, and only once its earlier steps are settled. A seat that waits **opens** in the first round after which every seat of the barrier is at its number or beyond, and
every rank that it needs is among them. It then stays open until its worker moves it. In lockstep the waiters are first **called**, and all open in the round in which the last has answered as
a live member. A seat stops counting only by a round too: its worker leaves it, is replaced, or is given up after `idle_timeout`. A waiter waits for its own seat to open, and for nothing else.

## Why

Where a rank stood was kept in its beats, in the coordinator's memory and in the adapter's records. The coordinator took the minimum of the latest beats every 40 ms, so
a barrier could open for one waiter and be shut again before the next had heard. It forgot a rank whose connection was reset, and a new coordinator had to guess whom it had yet to hear.
Five fixes had each added a case to that, and the last one brought false tickets with it.

Now `ledger/meetings` decides, as a function of the committed rounds. `client/seats` asks, and `coordinator/usher` only judges who is gone.

| option | verdict |
|---|---|
| One number for each barrier, the highest that has opened | A restarted rank, or a script that uses a name again, would pass every lower number alone |
| Arrivals as commands | A command has an outcome to keep, and may be late. A beat states all of a worker's seats, so only the newest matters |
| Open in lockstep as soon as all waiters are live | One may have agreed to be parked, in a beat that is still on its way. An answer rules that out, and takes one more round |
| Opening is kept for each seat (chosen) | It cannot be taken back, and those that wait at one number open in one round |

A worker that goes back to 0 begins the barrier anew. The seats that passed with it then count as 0 until they move.

The ledger's size is bounded, so a worker has 64 seats for its script. A script may name a new barrier in each epoch, so the oldest seat gives way, and using that one again is refused.

The ledger also shows two workers that stay at different barriers for each other. Both calls then raise.

## The adapter

A meeting is one wait for one seat, whose terms name the ranks that it needs. The records `rank N in epochs NAME` stay, and only grow. They say that a rank's work up to a place is
in the weights, which must outlast its process and go back with a rollback, as a seat must not. They only take a rank off the list of those needed.

## Stops

The ledger counts stops, and notes the last member that the latest one reaches. A worker is stopped if a stop that it has not cleared reaches its first membership. The client had kept
a second count, from its last step, and the two disagreed after `clear_stop()`.

## Checks and costs

`tests/ledger/meetings_test.cc` compares the ledger with a model of the rule. From seed 1,000,000,000 on, the simulator's workers meet at two barriers under all of its faults, and an oracle judges
each passing by what the workers' own code has done. At first a timer sent them to the next barrier. On a starved link it ran out before a worker got a step,
so 3 of 7,500 seeds saved too few steps, though barriers kept opening. Each epoch now saves a step. To begin one was not enough, since a barrier inside a step may drop it.
A simulated worker that skipped epochs also moved only one of its two seats, which made a true standoff. It now moves both. The oracle then found a fault in the coordinator, which
gave up a worker that had rejoined since its verdict. A verdict no longer counts against a member.

Each move of a seat takes a round, so no barrier opens while the job cannot commit. A killed worker that lockstep has declared dead holds a barrier for `idle_timeout`, where it was
`silent_timeout`, since a kill looks like a reset connection.
