# The defaults read exactly, and push in 16 bits

## The problem

Between machines, release 0.10.0 read rows in 8 bits, early rows in 4 and towers in 16, and pushed all in 8. [Its gate](gate-of-loss.md) had run only click models.
Independent tests then found six ordinary models that this ruined in silence, and we found three more by trying the pushes.

`tests/python/adapter/test_awkward_models.py` has two workers train for 200 clocks. Each figure is one run's final loss, where the labels' noise alone gives 0.010.

| model | exact | defaults of 0.10.0 | today's |
|---|---|---|---|
| Baselines near 1,000 | 0.012 | 1.66 | 0.012 |
| Rows of 16 such values | 0.012 | 1.65 | 0.012 |
| Gates within a thousandth of 1 | 0.023 | 6.77 | 0.024 |
| Rows at the edge of the Poincaré ball | 0.26 | NaN | 0.25 |
| One column with 10⁴ times the gradient, Adagrad | 0.023 | 0.25 | 0.023 |
| The same, Adam | 0.031 | 0.39 | 0.030 |
| A dense layer with 10⁷ times, Adam | 0.011 | 0.063 | 0.011 |

## Reads

A read's error is a share of the weight, and the same in every step. What a model needs may be any share of it.

| option | verdict |
|---|---|
| Better samples of the rows | Each of three guesses had its counterexample. A sample cannot know what later layers make of a digit |
| Reads in 8 bits, but for narrow rows and constraints | It passes the first scripts, and fails wide rows near 1,000 |
| Reads rounded at random | Right on average only for a linear model, and the noise would be many times the differences that matter. Not built |
| **Exact reads and previews** | Chosen. The guesses of whether a table is trained, and of how it was last read, are gone |

A preview took its encoding from the marks of the pushes. A hint now lists the tables that its steps push rounded and read exactly, and one such step makes that table's preview exact.

A number for `bits` rounds reads as before. The worker then applies the table's constraints to what it has read, and a part of under eight rows keeps 8 bits.

## Pushes

The wrong guess was that a push is safe if it is right on average. Adagrad and Adam divide by the root of the mean square, which is not. A gradient g far below the row's unit s arrives as 0 or s, so its mean square is g s and not g², and its steps shrink by the root of g / s.
With `bits=8` the two models of unlike columns still end at 0.23 and 0.39, and with `bits=16` at 0.025 and 0.031.

| option | verdict |
|---|---|
| 8 bits, unless a sample shows unlike columns | Another guess: the large column may differ from row to row |
| Floats of 8 bits for rows | They span 2¹³. The dense layer above was pushed in them |
| 8 bits under SGD and `RowWiseAdagrad` alone | Probably sound without `clip`. But it is one more rule, and saves bytes only on the emptier direction of a link |
| **bfloat16** | Chosen. Each value has its own exponent, and moves by a 256th of itself at most |

## What it costs

At width 64 a row comes down in 256 bytes and not 34 or 66, and goes up in 128 and not 66. A tower takes twice the bytes each way. Loopback, lockstep and lone workers were exact already.
Release 0.10.0 and 8c4367b0 ran in turn on one quiet machine of 32 cores, three times each. The second has all of that round's first fixes, which were not timed apart.

| `paceline bench` | 0.10.0 | 8c4367b0 |
|---|---|---|
| `miniature --set mode=auto --set warmup=6 --seconds 12`, goodput, % | 66.5, 65.2, 66.0 | 20.3, 18.5, 18.7 |
| `sparse --seconds 5`, steps a second | 28.8, 25.6, 28.8 | 25.6, 25.6, 25.6 |
| `dense --seconds 5`, steps a second | 394, 390, 393 | 403, 387, 390 |

So a load that its links limit runs at under a third of its pace.
Speed can come back only in ways that lose nothing, such as sending only what has changed.
