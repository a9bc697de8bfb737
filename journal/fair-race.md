# A fair race

## The problem

[The first race](race.md) gave the asynchronous server plain rates and one update for each push. An outside run added thirty lines
to it, and our lead of up to 2.8 times became a draw. A figure against a rival that is tuned less than we are tells a user nothing.

## What the peers were given

Everything that helps them, or helps us. The server sums a number of pushes before one step of the tower's optimizer, and workers read
the tower one move ahead. Rows start from an accumulator and warm up with the tower. Each server clips its part of the tower at twice
the running norm, and mixes a share of the raw gradient into Adam's direction, which `torch.optim` cannot do by itself.

## One target a model

The old target was set by the worse of two systems' final losses, so a weak rival made it easy. Now it is a number in
`benchmarks/race/settings.toml`: 0.5% above the best final loss of the search below. That needed one teacher and one held-out
set for each model. Before, the seed drew the teacher too, so each seed had a loss of its own. A seed now draws only the examples and the
starting weights. The targets were frozen at 7219589, before any work on the fast lane or on Shampoo.

DIN had been used for design, so MaskNet joined, with a teacher of its own kind. It is tuned like the others, and decides nothing else.

## The rival's search

Final loss on seed 101, which is never reported. Twenty tries a model, one run each, with 24 workers on one 8-core machine.
That keeps a gradient's age as it is on separate hosts, at a sixth of the cost. The best mean is first.

| tower | batch | pushes summed | rate | beta1 | raw share | moves ahead | rows' rate | accumulator | warm-up | DLRM | DCN | DIN | MaskNet |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| adam | 256 | 24 | 0.002 | 0.94 | 0.07 | 1 | 0.13 | 0.15 | 0.08 | 0.4873 | 0.4923 | 0.4875 | 0.4951 |
| adam | 512 | 24 | 0.003 | 0.94 | 0.07 | 1 | 0.13 | 0.15 | 0.08 | 0.4870 | 0.4942 | 0.4887 | 0.4969 |
| adam | 512 | 24 | 0.003 | 0.96 | 0.04 | 1 | 0.13 | 0.15 | 0.08 | 0.4880 | 0.4935 | 0.4891 | 0.4969 |
| adam | 512 | 24 | 0.003 | 0.94 | 0.07 | 1 | 0.08 | 0.05 | 0.08 | 0.4924 | 0.4943 | 0.4887 | 0.4984 |
| adam | 512 | 24 | 0.003 | 0.94 | 0.07 | 1 | 0.13 | 0.15 | 0.04 | 0.4958 | 0.4938 | 0.4884 | 0.4964 |
| adam | 512 | 24 | 0.0025 | 0.94 | 0.07 | 1 | 0.25 | 0.5 | 0.08 | 0.4907 | 0.4956 | 0.4913 | 0.4969 |
| adam | 512 | 24 | 0.005 | 0.94 | 0.07 | 1 | 0.13 | 0.15 | 0.08 | 0.4947 | 0.4960 | 0.4892 | 0.4966 |
| adam | 512 | 24 | 0.003 | 0.9 | 0.1 | 0 | 0.13 | 0.15 | 0.08 | 0.4942 | 0.4966 | 0.4973 | 0.4987 |
| adam | 1024 | 12 | 0.003 | 0.96 | 0.04 | 1 | 0.13 | 0.15 | 0.08 | 0.5015 | 0.4966 | 0.4908 | 0.5017 |
| adagrad | 512 | 12 | 0.03 |  |  | 1 | 0.13 | 0.15 | 0.08 | 0.5068 | 0.4998 | 0.4920 | 0.4989 |
| adam | 1024 | 24 | 0.0035 | 0.94 | 0.07 | 1 | 0.12 | 0.2 | 0.08 | 0.5059 | 0.4977 | 0.4930 | 0.5016 |
| nadam | 512 | 24 | 0.003 | 0.92 |  | 1 | 0.13 | 0.15 | 0.08 | 0.5065 | 0.4986 | 0.4937 | 0.4997 |
| adam | 1024 | 24 | 0.004 | 0.92 | 0.03 | 1 | 0.13 | 0.15 | 0.08 | 0.5111 | 0.4986 | 0.4937 | 0.4997 |
| adam | 1024 | 12 | 0.002 | 0.94 | 0.07 | 1 | 0.25 | 0.5 | 0.08 | 0.5119 | 0.5033 | 0.4935 | 0.5007 |
| adam | 1024 | 24 | 0.006 | 0.94 | 0.07 | 1 | 0.25 | 0.5 | 0.08 | 0.5134 | 0.5006 | 0.4935 | 0.5030 |
| adam | 1024 | 24 | 0.0035 | 0.94 | 0.07 | 1 | 0.25 | 0.5 | 0.08 | 0.5056 | 0.5039 | 0.4963 | 0.5062 |
| adam | 1024 | 24 | 0.0035 | 0.9 | 0.15 | 1 | 0.25 | 0.5 | 0.08 | 0.5082 | 0.5035 | 0.4998 | 0.5033 |
| adam | 1024 | 24 | 0.002 | 0.94 | 0.07 | 1 | 0.25 | 0.5 | 0.08 | 0.5135 | 0.5030 | 0.4966 | 0.5028 |
| adam | 1024 | 24 | 0.0035 | 0.94 | 0.07 | 1 | 0.45 | 2.0 | 0.08 | 0.5069 | 0.5036 | 0.5009 | 0.5105 |
| adagrad | 1024 | 1 | 0.01 |  |  | 0 | 0.13 | 0.15 | 0.08 | 0.5147 | 0.4988 | 0.5128 | 0.5067 |

We had expected the rates to matter most. The batch did: on the DLRM, 512 ends 3% below anything with 1,024. Summing half as many
pushes of 1,024 gives the same number of updates and gains far less, because each gradient is then two updates old. So what a system needs is a short round trip, and
not only many examples a second.

Reading ahead, with the longer momentum that it allows, is worth 0.4 to 1.8%. NAdam, the nearest that `torch.optim` has to a raw share, is 0.6 to 4% worse than Adam with one.

On separate hosts the rival took 99, 80 and 48 thousand examples a second with batches of 1,024, 512 and 256. At 1,024 it reaches no
target. At 256 it needs 0.87 to 1 times the examples of 512, at 0.6 of the pace. So it races with 512.

## The searches with Shampoo, and ours

The share of the pass after which the target was passed for good, by the same method. The rival had eight tries with Shampoo, and so had we. With Adam we had seven to its twenty, and Adagrad is not tuned for us.
A larger batch is quicker on separate hosts: 1,024 gave us about 1.3 times the pace of 512. We chose by the share over that pace, except that for the DLRM we took the run with the lowest final loss,
since its curve drops at a time that varies much between runs. The rival's were chosen by the share over its own pace.

| system | tower | batch | rate | beta1 | raw share | rows' rate | accumulator | warm-up | DLRM | DCN | DIN | MaskNet |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| rpc | shampoo | 512 | 0.003 | 0.92 | 0.07 | 0.13 | 0.15 | 0.05 | 0.85 | 0.72 | never | 0.92 |
| rpc | shampoo | 512 | 0.003 | 0.96 | 0.04 | 0.13 | 0.15 | 0.05 | 0.80 | 0.74 | 1.00 | 0.85 |
| rpc | shampoo | 512 | 0.005 | 0.92 | 0.07 | 0.13 | 0.15 | 0.05 | never | 0.81 | never | never |
| rpc | shampoo | 512 | 0.003 | 0.92 | 0.07 | 0.13 | 0.15 | 0.02 | never | 0.76 | never | 0.86 |
| rpc | shampoo | 512 | 0.0018 | 0.92 | 0.07 | 0.13 | 0.15 | 0.05 | never | 0.74 | never | never |
| rpc | shampoo | 512 | 0.003 | 0.92 | 0.07 | 0.25 | 0.4 | 0.05 | 0.92 | 0.94 | never | never |
| rpc | shampoo | 512 | 0.003 | 0.85 | 0.1 | 0.13 | 0.15 | 0.05 | never | 0.78 | never | 0.90 |
| rpc | shampoo | 1024 | 0.004 | 0.92 | 0.07 | 0.13 | 0.15 | 0.05 | never | 0.81 | never | never |
| paceline | adam | 256 | 0.002 | 0.9 | 0.0 | 0.13 | 0.15 | 0.05 | never | 0.91 | 0.80 | 0.84 |
| paceline | adam | 512 | 0.003 | 0.9 | 0.0 | 0.13 | 0.15 | 0.05 | 0.90 | 0.95 | 0.85 | 0.91 |
| paceline | adam | 512 | 0.005 | 0.9 | 0.0 | 0.2 | 0.15 | 0.05 | 0.99 | never | 0.81 | 0.85 |
| paceline | adam | 640 | 0.004 | 0.93 | 0.05 | 0.2 | 0.15 | 0.06 | never | never | 0.85 | not run |
| paceline | adam | 800 | 0.005 | 0.93 | 0.05 | 0.2 | 0.15 | 0.06 | 0.90 | never | 0.88 | 0.99 |
| paceline | adam | 1024 | 0.006 | 0.93 | 0.05 | 0.25 | 0.15 | 0.06 | 0.98 | never | never | never |
| paceline | adam, quorum 0.5 | 512 | 0.003 | 0.9 | 0.0 | 0.13 | 0.15 | 0.05 | 0.99 | 0.97 | 1.00 | 0.95 |
| paceline | shampoo | 512 | 0.003 | 0.93 | 0.05 | 0.13 | 0.15 | 0.05 | 0.87 | 0.74 | 0.93 | 0.82 |
| paceline | shampoo | 640 | 0.006 | 0.93 | 0.05 | 0.13 | 0.15 | 0.03 | 0.98 | 0.76 | never | 0.86 |
| paceline | shampoo | 640 | 0.0018 | 0.95 | 0.05 | 0.13 | 0.15 | 0.05 | 0.94 | 0.71 | 0.94 | 0.95 |
| paceline | shampoo | 640 | 0.003 | 0.93 | 0.05 | 0.07 | 0.02 | 0.05 | never | 0.83 | never | never |
| paceline | shampoo | 640 | 0.003 | 0.93 | 0.05 | 0.2 | 0.1 | 0.12 | 0.87 | 0.76 | 0.91 | 0.90 |
| paceline | shampoo | 800 | 0.004 | 0.93 | 0.05 | 0.2 | 0.3 | 0.05 | 0.99 | 0.73 | 0.95 | 0.90 |
| paceline | shampoo | 800 | 0.003 | 0.85 | 0.0 | 0.13 | 0.15 | 0.05 | 0.98 | 0.74 | never | 0.91 |
| paceline | shampoo | 1024 | 0.004 | 0.93 | 0.05 | 0.13 | 0.15 | 0.05 | never | 0.77 | never | 0.98 |

An outside imitation had found Shampoo 1.0 to 1.5 times better than Adam, at batches of 1,024. With Adam free to take a smaller batch, it is clearly better only on DCN, somewhat on MaskNet, and
worse on DIN. The rival's Shampoo finds its roots while it holds its lock, as plain PyTorch does.

## The first result, and what we got wrong

[The race](figures-up-to-0.9.0.md#with-24-workers) has the figures, from five seeds at e84b765. The goal was twice the rival's speed, and we missed it: 1.1 to 1.6 times
against Adam on three models, about even against Shampoo, and a loss on the DLRM.

- **We expected Shampoo to need fresh gradients.** It does not. On DCN it let the rival double its batch, and the rival drew level.
- **We chose the DLRM's settings from one run each.** Its curve drops at a time that varies much between seeds, so the search picked luck. With those
  settings lockstep missed the target in all four seeds, and the default mode in three of five. With Adam at 800 it missed four of five, at 127 thousand examples a second. The next search needs three seeds a try.
- **Paces differ more between machines than between systems.** The rival's ranged from 62 to 109 thousand examples a second on the DLRM. Only ratios within one set of machines mean anything.

The bottleneck is the wait: [a worker idles for 40% of a clock](fast-lane.md#what-freshness-is-worth), and freshness buys less than that back. We built two ways round it, previews and Shampoo.

## The second result

We raced again at 0e0869d, after [whitened rows and a new Shampoo](whitened-rows.md). Against Adam we went from 1.59, a miss, 1.16 and 1.09 on DCN, DLRM, MaskNet and DIN
to 2.05, 1.96, 1.42 and 1.23. The goal of 2 on every model is still missed.

- **The gain came as pace, not as fewer examples.** We need 0.7 to 0.9 of the pass, as before, but with batches of 1,024 to 1,600. No optimizer that we tried got near half.
- **The rival gains from Shampoo what we do**, except on the DLRM, where the rows' whitening matters most. It has no whitening, since that is not in `torch.optim`.
- **The tries are not equal.** Ours include the runs that chose the optimizers. A late try gave the rival 0.72 of the pass on DCN in place of 0.76, which would make 1.12 about 1.06. It was not raced.
- **DIN still spikes**, for one probe at a time, in two seeds of five. Those runs also had gaps of over a second between commits, as did two without a spike. We do not know the cause.
