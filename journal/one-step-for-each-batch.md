# One step() for each batch

**Problem.** Up to 0.9.0 a script could keep `if i % k == 0: step()`. The adapter took each batch's gradient anyway, since a short last
group has no `step()`, and left a faked `.grad` of marked zeros behind. From what happened to those marks it guessed whether the script had
cleared, masked or scaled the group. Of twelve scripts in `tests/bugs/43-gradients`, eight were wrong guesses of that kind, and three were still
open. Lightning had the same shape: 330 lines patched its counters, and it had 18 scripts of its own.

**Decision.** Every batch ends in `step()` or `skip()`, so `.grad` is always one batch's real gradient. A step's pre-hook still gets the sum.
The old `if` fails at its first batch, before any push.

## A layer that a step leaves out

PyTorch's momentum or decay moves a parameter whose gradient is zero, and not one whose gradient is `None`. The servers move neither. `step()`
sets every gradient to `None`, so `if p.grad is not None: p.grad.zero_()` leaves no trace.

| option | outcome |
|---|---|
| Refuse only after `zero_grad(set_to_none=False)`, as 0.9.0 did | Zeroing by hand was wrong in silence |
| Refuse unless the optimizer's `zero_grad()` came | The first cut. It refused `model.zero_grad()`, which is ordinary. It also let a frozen layer pass, though PyTorch moves that too |
| Leave zeros in `.grad`, and look whether they stay | Not built. It is exact, but is a faked gradient again, and makes each backward pass add in place of assign |
| Refuse unless the optimizer's or a module's `zero_grad()` has set it to `None` | Chosen. `nn.Module.zero_grad` is watched, only to decide on that refusal |

The same watch found a further gap: `zero_grad()` after two parts of a batch (`new_examples=True`) dropped only the second. That is refused. To drop
the first part whenever `.grad` is empty would be a guess, since a part may touch only frozen layers.

## Counts

0.9.0 counted the examples of any `DataLoader` by wrapping its `collate_fn`, looked inside `tqdm`, and had workers agree by loop on whether they
counted. A restarted rank that lagged a loop behind still weighed 1/257. Now a batch with no count is refused whenever there are several workers,
declared or live. A lone worker may mix both kinds, since its step is always a whole clock. So 0.9.0's refusal of that bought nothing, and is gone.

A first worker that declares no fleet is refused only once it has heard of a second.

## Lightning

The Trainer keeps a sized loader. Passes, accumulation, manual optimization, `dataloader_iter` and `ckpt_path=` are refused as the loop begins.

The first cut told of a dropped step only if the loop was left after `len()` batches. With `limit_train_batches` or `max_steps`, the repeat took
another batch's place in silence. Now the repeat's `step()` raises. The price is that one eviction ends a fit, which `epochs()` survives.
The check for a `DistributedSampler` also runs at each step, since an undeclared rank may come late.

## What stays the script's care

With `own_gradients=True` and `accumulate=`, a change reaches only the batch in hand. A script that deletes the `if` around `step()`, and keeps one
around its clipping, clips one batch. 0.9.0 guessed at that from which batches were changed, and was wrong both ways.
