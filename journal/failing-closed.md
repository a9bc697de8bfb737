# The last warnings of the PyTorch adapter

*The code that this describes is in commit 9320f38 only. It was never released.*

## The problem

The rule is that a loop gives PyTorch's or DDP's result, or stops. After [the model's state](model-state.md) and
[the loop's](loop-state.md) had moved into the job, a few cases still went on with a warning or a line in the docs. A second model, which had
not seen that list, then ran ordinary habits on two ranks against real DDP and found more.

## The choices

| Question | Options | Chosen, and why |
|---|---|---|
| Restart or another day, with batches of one's own | Go on and warn; look ahead for a floor; always ask for a name; ask unless the last loop crashed | The last. A daily script is refused on its first ordinary second day, and has names from then on. A crash must not need a person. The look-ahead is gone |
| `break` or an exception? A generator sees the same | Mark a clean exit; mark every loop that is left, and unmark on failure | The second, in `with`, in a `close()` under `finally`, and at exit. If the unmarking is missed, the next launch is refused. The other way round it would inherit |
| A pass over files that was left | Start afresh; refuse; refuse only with new files | The last. With the same files it is the same run |
| A relaunch on a job that has not trained | Let rank 0 overwrite; compare the weights' statistics; refuse | Refuse. Overwriting would silently undo a script that had set the job up, and other ranks may have started. The price: an unseeded rank 0 needs `start_from_job=True` after a crash at the start |
| A change by hand to a preview | Keep it; add the difference to the committed value; refuse | Refuse every use until `refresh()`. The difference is wrong for a clamp |
| Clipping in NumPy | A read-only array; compare with a copy | The copy, made only when the memory is handed out. NumPy's own error would not say what to write |
| One rank's overflow in lockstep | A veto in the round; refuse every `GradScaler`; refuse when it has happened | The last, with `skip_alone=True`. Only the overflowing rank would lower its scale, so with a veto 24 ranks would skip up to 24 steps where DDP skips one |
| float64 weights | Two floats for each; refuse | Refuse. The servers' formulas are float32 too |
| Every rank edits the weights | Only rank 0's count, and the others wait; the first counts; refuse other values on top | The last. Waiting hangs when ranks take unequal steps, and the first may have read another's result. The job keeps the last edit's checksums, so all may load the same weights |
| Every rank anneals a buffer | Read before the script's code; keep a change where the ranks agreed before it | The second, which needs no further read |
| Buffers with `persistent=False` | Keep them in the job; compare a checksum at the start | The checksum. They are often caches whose size differs between training and serving |

None of the rejected options was built.

## What still differs

- A first day that crashes in mid-loop and is never restarted passes its schedule on to a second one with no name and no pass.
- What one rank alone does between two steps can reach the others a step late.
- Under a bound, workers may end a pass a few steps apart in their schedule: 148 to 150 of 150 in one run, and 71 and 75 after a kill.
- Between steps the model is read from a snapshot. With 12 versions open, it shares the newest of those, which may lack the last steps.

## The comparison with DDP

Seeds 34 and 41 had each failed once. They passed 260 more runs between them, on a machine of 32 cores at a load of 50 to 190, most in
one process. No run of the last 240 took over 22 s, so the stall that was blamed has not come back. That does not prove its cause.
Of 374 other seeds one failed: in seed 49 the first step overflows, so no step pushes the schedule's record, and the end of
the loop mended only a record that was there.

## Tricks

The count is of PyTorch's private names and calls of the garbage collector in `python/paceline/torch`, by a walk of the syntax tree.

| | 0.2.0 | Now |
|---|---|---|
| Searches by the garbage collector | 2 | 0 |
| Reference counts | 1 | 1 |
| Places with a private name | 31 | 21 |
| Different private names | 19 | 15 |
| Import circles | 1 | 0 |

The reference count tells whether another tensor shares a parameter's memory, as those of `state_dict()` do. Without it, every `step()`
would have to wait for its commit. Two tricks of other kinds have come since 0.2.0: a descriptor on `LRScheduler.optimizer`, and a class
that watches gradients.
