# Reading data files

## The problem

A pass hands out examples by index, and takes back those of a dead worker. So a worker must be able
to jump to any example, backwards too. The files are text, often gzipped, and may exceed memory.
Holding out "the last fifth" also needs their length in advance.

| option | verdict |
|---|---|
| Load everything into memory | Not bounded |
| Count the lines, then let each worker stream the files and skip what is not its own | Not built. Every worker would decompress everything, a returned chunk means starting the stream again, and a pipe cannot be read twice |
| **Parse once into a temporary binary file with an index** | Chosen. A million Criteo rows (242 MB) took 1.1 s. A bad line stops the run before the job is touched |

Its price is disk: about 330 bytes for a Criteo row of 240. That would be too much for the terabyte
data set, which is better fed through the client library with a loader of one's own.

The pass is named after a digest of the parsed rows. That is all it took to make a second run safe:
the ledger already knows which examples of a pass are saved.

Time was linear from the start, and memory flat. The slowest file was CSV with CR LF: 2.5 to 3.4 s for a million rows.
Trying a whole number before a double, copying whole lines to unify their ends, and a larger buffer for the
temporary file brought that to 1.8 to 2.0 s, in alternating runs. Parsing on several cores was not built.

## Getting close to logistic regression on 8,000 rows

The reference has an AUC of 0.7512 on 10,000 Criteo rows, and we wanted to be within 0.01 with the
options that suit a large log. In one process, three seeds, rate 0.07:

| change | AUC with fresh reads | at an age of 2.5 clocks |
|---|---|---|
| The model as first written | 0.735 to 0.744 | 0.726 to 0.740 |
| Accumulators that start at 16, not 1 | 0.739 to 0.742 | 0.730 to 0.736 |
| **Factors scaled by 16 / width for examples wider than 16** | 0.746 to 0.748 | 0.742 to 0.745 |

With 39 features there are 741 pairs, and they fitted noise. On a real cluster, steps of 16 examples
then gave 0.7423 to 0.7451 in ten runs, which was too near the limit: such short steps always run at
the full bound, and the pass was only 125 clocks long. The default batch now aims at 1,000 clocks.

Under a header nothing says whether 15706 is an amount or an id, so it gets a feature for each.
At full weight the id cost 0.006 AUC on Criteo's counts; at half weight it costs 0.002.

## Files as people save them

We rewrote three samples in 123 ways (separators, line ends, titles, quoting, number formats).
Two silent misreads were fixed: a row whose label was `#N/A` passed for a comment, and `1,234` for a
category. A second look found more: `(5)`, `5-`, `$5` and `12%` were categories, `0,125` between tabs was 125,
and two stray quotes swallowed the rows between them.

No cell says whether `1,234` is large or small, so the file's first lines decide for all of it. Deciding by
column would miss a column of grouped whole numbers. Since no list of spellings is complete, a cell with digits and
no letters in a column of numbers gets a warning. It is no error, because postal codes look like that.

## Lists, second outcomes and numbered labels

Letting the whole file choose the decimal mark had a cost that we missed: `20011,20950`, two ad ids in a TSV, showed a
"decimal comma", became 20011.2095, and turned `1,234` in every other column into 1.234. `a|b|c` was one category, and
a log with `click` and `nclick` trained to a perfect, useless AUC. None of the three said a word.

| for lists | verdict |
|---|---|
| Only an option | The default would stay wrong |
| The whole cell and its parts | Not built. Old models would keep their keys, but every combination is a new noisy row, and order would matter |
| Decide by column, from the first lines | A column of tags may have one tag a row for thousands of lines |
| **Split each cell that is no number, and count each part as if it stood alone** | Chosen. It needs no look-ahead, and a one-tag cell shares its key with the same tag in a list |

That leaves two numbers and one comma. No cell decides it, but a column can: one fraction in ten starts with a zero and
no id does. So a column with 20 different second parts and no such zero, or with four digits on both sides, stops the
run and names the two options. Evidence is gathered to the end of the file, which is free, since nothing trains before that.

For a second outcome we first wanted to refuse any column that determines the label. That also refuses every separable
toy file, with which people try a tool. What marks an outcome is that it is *blank* without a click. So the rule is: set
only in clicked rows, with a chance below 1e-9 at the file's click rate. The mirror image is no leak (a flag of robots that
never click), unless it is the label's exact opposite. We stop rather than drop the column, because only the user knows.

`--label 0` looked for a header cell "0", and found one in the first row of data. A number now means a position. The
catch is pandas, which writes `0,1,2` as a header; with two columns that is also a fine row of data, so it counts as a header only from three.

## Libraries, and what they did not save

The reader had 1,108 lines, its temporary file included, and we meant to end below that by handing unpacking to libarchive
and splitting to libcsv. We missed: it has about 1,400 without the temporary file. The two libraries replace some 40 lines.
The rest is judgement that no library has (which separator, header, label and decimal mark), and it grew by lists, second
outcomes, Vowpal Wabbit, weights, free labels and scoring.

| tried | result |
|---|---|
| `std::regex` for spreadsheet numbers | 45 lines fewer, and 12 times slower on a million rows with a date and a price (4.9 s against 0.39). Dropped |
| libcsv for every cell | It copies byte by byte: a file with all cells quoted takes twice as long as before. So it gets only lines that have a quote |
| libcsv's lenient mode alone | `"Best" shoes` swallows the following cells. A line with a stray quote is tried strictly, then leniently, then as plain text |
| libarchive for gzip too | Version 3.6 does not check gzip's CRC, so zlib stays in front of it |
| The shared libarchive | It needs libxml2 and ICU, which the wheel would have to carry. The static one links only the readers that we name |

The old and the new reader give the same digest for a9a, and for Criteo rows as TSV, CSV and quoted CSV. So a job
still knows what it has trained, and its keys mean the same. The exceptions are cells with a doubled quote, and `\N`.
Tables take longer: a million Criteo rows went from 0.9 s to 1.1 s, and as CSV with a header from 1.7 s to 2.4 s.

## Which label is the click

For two arbitrary values, the rarer is usually the click, but a second day's file could then swap the classes of a trained
model. The greater value, as in scikit-learn, depends on no data. It is known only once both have come, which at a low click
rate is long after the first lines, so rows are stored by order of arrival and swapped as they are loaded.

## Scoring as it was trained

`predict` could have taken the column options again. But forgetting `--multi` changes the keys, and gives plausible scores
from untrained rows. So the model stores its columns in a small table, which travels with checkpoints. Our first version also
took any file of the right width as headerless, and scored another table's header as a row.
