# The rows' accumulator, and what suits the built-in models

## Stating the accumulator

Adagrad's `initial_accumulator_value` is in the units of the squared gradient. With a mean loss, a value that suits one example's gradient must be divided by the square
of a clock's examples, which a script with an elastic fleet does not know.

| Option | |
|---|---|
| Change what `initial_accumulator_value` means | It would no longer be PyTorch's, and released programs would get other results |
| Divide in the client, by batch size and `workers=` | Wrong once the fleet changes, and the table's options would differ between scripts |
| Divide on the servers when a row is made | A dense table's state is made before any clock's examples are known |
| **A new option, `summed_accumulator`, added under the root in each update** | One addition for each weight. It is not state, so it follows the fleet, and at 0 the bits are as before |

## The built-in trainer

We expected the settings that won on large models to win here too. None did. The trainer already sums its loss and starts its accumulators at 1, which is most of that gain, and
its rate was tuned with them. Held-out log loss of `paceline train` with 4 workers, as the mean of three seeds, on one shard in memory and a busy machine. Seeds differ by 0.0001 to 0.0017.

| Change | a9a | `--synthetic 100000` | `--synthetic 1000000` |
|---|---|---|---|
| **None: rate 0.07, accumulator 1** | 0.3243 | 0.5339 | 0.5008 |
| Accumulator 0.2 | 0.3240 | 0.5349 | 0.5025 |
| Accumulator 5 | 0.3254 | 0.5346 | 0.5014 |
| Accumulator 25 | 0.3275 | 0.5375 | 0.5043 |
| Rate 0.05 | 0.3248 | 0.5352 | 0.5029 |
| Rate 0.14 | 0.3258 | 0.5376 | 0.5028 |
| Rate 0.25 | 0.3271 | 0.5507 | 0.5161 |
| Warm-up over 50 clocks, about 5% | 0.3244 | 0.5336 | 0.5007 |
| Automatic clipping | 0.3243 | 0.5335 | 0.5008 |
| Rate 0.14, accumulator 5 | 0.3258 | 0.5351 | 0.5015 |
| The same with warm-up and clipping | 0.3258 | 0.5349 | 0.5016 |
| Rate 0.25, accumulator 25 | 0.3261 | 0.5390 | 0.5052 |
| Rows at 0.14, tower at 0.07, accumulator 5 | 0.3260 | 0.5353 | 0.5016 |
| Rows at 0.1, tower at 0.04, accumulator 3 | 0.3262 | 0.5336 | 0.5008 |

With 24 workers on a million examples it ended at 0.5019, with the warm-up at 0.5018, and with clipping at 0.5015. All of that is within the seeds' spread, so the trainer is unchanged.

## The examples

Their models, data and batches, with two workers and three seeds. For `dlrm` it is the final held-out loss, whose seeds differ by about 0.003. For `daily` it is the mean of the
losses after each of six files, whose seeds differ by about 0.001.

| Change | `dlrm` | `daily` |
|---|---|---|
| None: rate 0.1, no accumulator | 0.4901 | 0.4737 |
| `summed_accumulator=0.2` | 0.4954 | 0.4746 |
| `summed_accumulator=20` | 0.5537 | 0.4780 |
| Rate 0.25 | 0.4901 | 0.4761 |
| Rate 0.25, `summed_accumulator=0.2` | 0.4898 | 0.4759 |
| Rate 0.25, `summed_accumulator=20` | 0.5342 | 0.4782 |
| Warm-up over 10 clocks | 0.4890 | 0.4736 |
| `clip_norm="auto"` | 0.4898 | 0.4729 |
| **`average=0.9`** | 0.4869 | 0.4703 |
| `average=0.95` | 0.4871 | 0.4709 |
| `average=0.9` and clipping | 0.4872 | 0.4705 |
| `average=0.9` and rate 0.25 | 0.4857 | 0.4705 |

Their tables have a few hundred ids and no long tail, which is presumably why an accumulator only slows them. The average gains 0.7% on both, and `daily` now serves it.
`dlrm_paceline.py` stays the shortest port of `dlrm.py`, with that script's settings.
