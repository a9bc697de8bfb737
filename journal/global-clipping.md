# Clipping by the fleet's norm

## The problem

The docs said that DDP clips each worker's gradient. It clips their mean. With two workers, a click rate of 3% and a limit of 0.1,
DDP predicted 0.023 and we predicted 0.017: a small batch with a click has a large gradient, so clipping it alone teaches the model
that clicks are rarer than they are. Only the servers have the mean, and each has only its shard's part.

## Getting the norm to every replica

| Option | Cost | |
|---|---|---|
| Primaries report after summing, and the coordinator sends a scale that goes into the round | A round trip between the sum and the delta's transfer | Not built |
| The same, beside the transfer, logged as a second record before the vote | A second sync in each round | Not built |
| Clip by the last round's norm | Nothing, but the spike itself gets through | Only for previews |
| Log each shard's part with its delta, report it in the vote, and send the sum with the commit | One pass over the sum on the primary, and about 20 bytes in messages that are sent anyway | **Chosen** |

The last works because a round has only one delta a shard. So the sum of the parts is a fact about the round, and not a decision: nothing
has to agree on it, and etcd does not hold it. A new coordinator reads it from a replica that has applied the round, or adds up the
parts that the promises list. Replicas get it with any word that the round is committed, and from the manifest of any child. A
replica that knows a round to be committed and lacks its norm applies the rounds before it, and waits.

Two traps were seen on paper. A fetch may bring one large round and no child, so a supplier keeps the norms of the rounds in its log.
And a successor must know the norm of the last committed round before it directs anybody, or no replica could reach its floor and vote.

The limit is on the step, like `lr_scale`, and is no setting of the job. A script that stops clipping then stops clipping.

## Rounds that hold part of a clock

A logistic model with 30 weights and a click rate of 3%, in one process, with batches of 16, for 3,000 clocks. One run each. A cell has the
mean predicted rate, and in brackets the mean scale.

| Workers | Steps a round | Limit | DDP | The round's own mean | Sum of the last clock's norms | Root of the sum of their squares |
|---|---|---|---|---|---|---|
| 2 | 1 | 0.05 | 0.0242 (0.87) | 0.0152 (0.78) | 0.0216 (0.78) | 0.0241 (0.86) |
| 4 | 1 | 0.04 | 0.0273 (0.92) | 0.0130 (0.74) | 0.0238 (0.68) | 0.0275 (0.91) |
| 8 | 1 | 0.03 | 0.0287 (0.95) | 0.0104 (0.71) | 0.0263 (0.50) | 0.0289 (0.95) |
| 24 | 12 | 0.02 | 0.0299 (0.98) | 0.0286 (0.88) | 0.0293 (0.88) | 0.0300 (0.99) |
| 24 | 1 | 0.02 | 0.0299 (0.98) | 0.0083 (0.65) | 0.0295 (0.31) | 0.0301 (1.00) |

The obvious rule, the round's own mean, brings the whole bias back. My guess was the sum of norms, since it never lets more through than
DDP. But it clips most clocks that DDP leaves alone. The squares are within 1% of DDP, and were chosen. Their price: if all gradients point
the same way, k equal rounds move √k times the limit. The missing terms are inner products between rounds. A random sketch of each delta would
estimate them, but 64 numbers a shard would still leave an error of about 18% in them, so it was not built.

A moving average in place of the window is less state, but a spike of 10⁶ would then hold back more than ten clocks.

## `clip_grad_norm_` in the loop

With several workers it must not pass silently. Patching the function misses `from torch.nn.utils import clip_grad_norm_` and every clip
written by hand. Refusing any change after `backward()` would also refuse `grad /= k`, masks and `GradScaler.unscale_`, which commute with the
mean. So the rule is what makes clipping differ: a gradient is measured, and then changed. A tensor subclass notes both, and a hook gives it to
the parameters' gradients only once the worker has company.

## Against real DDP

`tests/python/test_torch_ddp.py` draws two days for two to four ranks, with a restart, and compares every rank's whole `state_dict` after
each epoch, and three served copies. Its first runs found that a step which overflows kept its buffers and extra state to itself, so that other
ranks could end an epoch without them. Such a step now pushes them, with the weight of one example.
