# One account of a loop's own batches

A pass knows which items are saved. A loop over a script's own batches had a queue of waiting batches and a list of unsettled steps, moved
batches between them, and took both with it when it was left. Each way out had its own hole.

## The account

`_account.py` has one list. A batch enters it as it is drawn, and leaves when its step is saved. Handing it out, or taking it back, only sets its step.
So batches cannot change order, and Ctrl-C cannot come between a removal and an insertion. The draw runs in compiled code up to the point where the batch is stored.

An iterator goes on where it was, so the worker keeps its account for the next loop over it. The account never holds the source, whose processes and files must end when the script lets go of it.

| A new loop over | gets what the last one left |
|---|---|
| The same iterator | Yes |
| The same iterator, of a class that could be moved, after the script has read `worker.cursor` | No. The script begins at the cursor |
| A sequence, or a loader over one | No. It begins again |
| Another iterable | Nobody knows if it begins again. If prefetch has drawn a batch early, the loop raises and says to give it `iter(batches)` |

## What failed

- To make up for a dropped step under Lightning, we first took its count of batches back. An index then came twice, so a script that does slow work at one index was dropped there for ever.
  The epoch is now lengthened, and the count is put right once its last batch is saved.
- Handing out a copy of each of a list's batches would let a rollback find them unchanged. But a script that writes results into its batches would lose them, and keeping the copies doubles the data.
  The loop compares each saved batch with its spare, and refuses to go back over one that has changed.
- A cursor from a loader cannot be told from one that is computed from the batch. The first cursor of a dropped step is right for both, so its repeat takes that one.
  With prefetch there is no earlier one. That is refused for a source with `state_dict()`, and cannot be seen for another.

## Costs

With `prefetch=`, a batch that is not in a list or an array is copied once more. So is a batch of a pass's loader with no workers, under `prefetch=` or accumulation.
An object's attribute that all batches share counts as a refilled buffer up to 4 MiB. A list's batches are compared with their spares.
Under Lightning, an epoch's last `step()` waits until it is saved.
