# The trainer is told its columns and its decimal mark

## The problem

Ten open scripts showed `train` or `predict` misreading a table. Most came from two guesses: which line is a header, and which
mark is decimal. A row `0,1,2` is pandas' header too, and 40 numbers are Criteo's table too. Each added piece of evidence had
moved the error elsewhere.

## Options

| option | result |
|---|---|
| Arrow's CSV reader | Of 32 saved forms that `train` read rightly, its defaults gave the same table for 14. It failed on 6 and read 12 otherwise. Its library has 39 MB, and the wheel 26 |
| More evidence | Each release had added some, and scripts stayed open |
| A header or `--columns`, and one mark or `--decimal` | Chosen |

The digest of a file's examples names its pass, so a file that is read otherwise is trained again. The rule is therefore that every
file gives 0.9.0's digest or a refusal. `tests/python/test_stored_models.py` holds it for 41 saved forms, against models and scores
that 0.9.0 recorded.

## What a first sketch got wrong

- It let the model's stored mark win, and forgot the mark of the last file, which is all that early models have. Their `1,250`
  would have become 1250. Now the mark is *chosen* much as in 0.9.0, and agreement is only a *check*, so a difference can only refuse.
- It took `0,1,label` for a row, since it starts like a label. That is pandas' header for an array with a label added.
- It read `[Levi's 501]` whole in trained columns too. A flag in the record now keeps their reading.
- Without the guess of separators, `0;6,5` had no way through, since both `,` and `;` give two cells. `--separator` says it.

A model's mark binds only files with the same separator. One mark for all would refuse a German spreadsheet after a plain CSV file,
which works and is common.

## Rows that are none

`predict` scored a row of empty cells, and one of units. To skip them, as `train` does the first, is a guess too: pandas keeps such
a row, and the scores would shift. So both are refused, and the error says how to have them scored.

A header was still scored where `--columns` gave other names than it has, which is how one would rename a column, and how the refusal
of pandas' `0,1,2,3` reads. 600 rows got 601 scores. So the alarms for a stray label and for a word above numbers apply under `--columns`
too, and so does one for a first line that counts four columns or more. A header of words above columns of words, with no label, shows
nothing. Only the deleted lookup in the model could tell it, and that refused new users too.

## The model's number

`--synthetic` wrote no record, so the number that tells a model from a dropped one was lost with expiry. Every run now stores it. If
it had expired before that, the record says so, and the model keeps its passes once expiry is taken off.
