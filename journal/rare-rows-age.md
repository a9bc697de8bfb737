# An old row that nobody has pushed to is not old

## The problem

A tester saw previews double the loss of a short run, also with `bits=32`. Two workers trained a regression on 20,000 rows of width 32 for 300 clocks. Each figure is one run's final loss.

| | `WhitenedAdagrad` | Adagrad |
|---|---|---|
| Exact | 0.072 | 0.047 |
| Defaults of 0.10.0 | 0.143 | 0.073 |
| Those without early rows | 0.123 | 0.069 |
| Those with `age_aware=False` | 0.072 | 0.048 |
| **Today's defaults** | 0.075 | 0.048 |

So it was neither the whitening nor the early rows. All of these rows are cold, so [they counted as old as their read](age-of-previewed-rows.md), and were damped as hot rows are that overshoot together.
But each is pushed to once in 40 clocks, so nearly every read had all of its row's updates.

## Options

| option | verdict |
|---|---|
| No previews if cold rows carry the gradient | It gives up the pace, for a staleness that does no harm |
| Never damp cold rows | In a large fleet a cold row gets dozens of pushes a clock, and can swing |
| **Count the cold share only as far as its rows may have changed** | Chosen |

The worker already counts in how many of its steps each row came. The mean of that over a step's rows, times the workers and the rows' age, is at least the chance that a row has changed, if workers' data is alike. Hot rows and shared counters only raise it.
The cold share is multiplied by that, up to 1. So large fleets are damped as before, and so is any model whose cold rows have under half of the gradient, as the race's have.
