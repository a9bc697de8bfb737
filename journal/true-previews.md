# Where a preview departed from its commit

*This is release 0.9.0. Since then [steps that clip get previews](clipped-previews.md), [a step's age is not its oldest part's](age-of-previewed-rows.md), and previews are the default.*

## The problem

A preview is made afresh from the committed state for each wave. Whatever it gets wrong is taken back a wave or two later, and the fleet sees that as a move
which no recent gradient asked for. With 400 workers previews caused [bursts of high loss](race-at-size.md), and independent tests then threw the loss with four.

The rule is now that a preview is what its commit will be, or reports its true age, or is not given.

## The defaults

Previews and rounding are off unless a program asks. One machine cannot show that either is harmless with hundreds of workers, and rows of width 64 never passed
[the loss gate](race-at-size.md). The limit of 64 workers is gone, since it had not been measured.

## What was wrong

| fault | now |
|---|---|
| A hint was kept to a quarter of a step's row bytes, so hot rows lacked most of their wave | There is no such budget. A worker looks twice as far back, and finds a row that is just hot 91% of the time or more, where it was about 60% |
| A primary wanted one vote for each 24 steps, which hot rows miss in small batches | It wants one for each 12,000 examples |
| Rows were read while the wave gathered. A step that committed meanwhile was then neither in them nor in the preview | They are read after the preview, unless they were prefetched |
| Cold rows, and a late shard's part of a tower, were reported as fresh | Towers and rows each count as old as their oldest part |
| A wave of half a clock or more was scaled up to a whole one | It holds what was pushed, and counts as older by the rest |
| A wave was clipped by the last committed clock's norm | Steps that clip get no previews |
| Above 256 KB all of a preview was rounded | A table is rounded only if all its hints allow it, and an exact reader takes no rounded table |
| The copy had no admission counts | It has those of the hinted keys, and the waves' steps are counted |
| Nobody asked for the copy's memory | The primary asks its account. A hint with no room counts as lost, so its wave waits for the commit |
| Steps were weighed against each worker's last committed batch | They are weighed against the wave's own, as in the commit |
| Time could meet the quorum between two looks, and the wave was then released with neither a preview nor a commit | No commit releases a wave that awaits a preview |
| A step's second read lost the preview after any commit | The preview is made again |
| A round of several waves moved further than its previews | See [long rounds](long-rounds.md) |

## The clip

| option | verdict |
|---|---|
| Primaries exchange their parts of the norm | It takes two more hops, and still lacks the cold rows |
| Each shard estimates the norm from its own hints | It calmed 20 workers, but it is a guess: an outlier in cold rows or on another shard is not seen |
| **No previews while steps clip** | Chosen. Such workers stop asking, so their waves wait for commits and are as fresh as without previews |

A default clip would have hidden the bursts, and made a script train otherwise than under DDP.

## What still differs

Cold rows lack the uncommitted waves, and prefetched rows also what has committed since they were fetched, unless the preview has them. Their age is reported,
but damping for an age below two clocks fades as a table matures. So a model whose cold rows together carry a sharp direction may still swing under previews.
A preview never waits for Shampoo's new roots, and whitens with what the hot rows alone add to the moments. None of this was run again with hundreds of workers.
