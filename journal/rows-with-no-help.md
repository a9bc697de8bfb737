# Early rows with no help from the script

## The problem

[Early rows](early-rows.md) take a step's download out of the wait between two computes. They need the next batch's ids. A `Pass` hands out item numbers, and a `FilePass` has no tensors, so the main job got early rows only
with `prefetch=ids_of`. Only the race's script gave that, with a cache so as not to draw each batch twice, and a counter for the first 32 clocks.

Three things had to hold. What is trained must not change, the script's code must not run twice for one batch, and a wrong forecast may cost only time.

## Options for a `Pass`

| Option | Verdict |
|---|---|
| Run the loop's body early, up to the model's call | It runs the script's code twice |
| Hand out an array that notices `ids[batch]`, through `__torch_function__`, and index the same tensor early | Sound as a hint, but it sees only that one habit. A NumPy array, a memory map or a function, as in the race, would get nothing, and nobody would know why. Not built |
| `DataLoader(data, sampler=the_pass, batch_size=None)` | It works, and now gets early rows with no workers too. But it needs a class for the data set, and cannot take a `FilePass` |
| **`steps(the_pass, load=function)`** | Chosen. One argument, for both kinds of pass and both Python interfaces |

So a `Pass` of bare numbers still gets no early rows. The script says how a batch is loaded, and nothing of ids: the adapter finds how they are cut from the batch's tensors, arrays or columns of Arrow, as it does for a call of the model.

## Decisions

**Once for each batch.** A batch is known by its items, or over files by its parts and places, and not by its values: two tables of Arrow that hold a NaN are never equal. An error is kept for its batch's turn.
A batch that goes to another worker is loaded there again, as after any dropped step.

**A copy.** A function may refill one buffer, and would then overwrite the batch in hand. So its result is copied, but only while the loop looks ahead. That is about 0.2 ms for the race's batch. Lockstep never looks ahead, and pays nothing.

**Before the read, and not after it.** The next batch is loaded and its ids are cut as the step begins, while the worker would only wait for its preview. Only the request follows the read. In the race at size, drawing a batch takes 1.7 ms, which was part of every clock.
It also means that `load` runs where the loop would have run it, and not inside the model's call, under the script's autocast or `no_grad`.

**Which loaders.** A pass, and `shared=True`, already promise that an item is the same whoever loads it and whenever. A loader with workers is ahead anyway. Any other loader may read the script's state, such as a curriculum's step, so it is left alone.

**Learning at steps 1, 2, 4, 8 and so on.** Every step used to cut the batch in hand once more, for a comparison that could never succeed, and so learnt at those steps anyway. It now learns from a copy, since the body may change its batch.

## What we got wrong

[The earlier entry](early-rows.md) says that in waves a worker mostly holds its next batch already. With two workers, one fetched early in 97 of 98 steps and the other in 8 of 100, and we blamed the share: it lasts only until the next commit is seen.
So a worker that looks at its upcoming items now holds one more batch. It does so only out of lockstep, where holding ahead would change which batches share a round.

The counts stayed uneven, so what that change gains by itself is not established. The cause was another: rows come early only after a read that was previewed, and the worker that misses the quorum's wave gets none. With the two counted side by side,
prefetches now follow previewed reads within a few steps: 72 and 72, 104 and 102, 48 and 47.

## Not measured

The gain in pace is that of [early rows](early-rows.md), since the same requests leave at the same time. It was not timed again, and neither was the loss.
