# A gate before serving

## The problem

After a day of inverted labels, a follower served an AUC of 0.27, with no alert. A team wants to validate a version first, and to be sure that its servers
have that version and no other: also a server that starts next week, after the job has been restarted and rolled back.

## What holds the promoted version

| Option | Verdict |
|---|---|
| A pin that never lapses | It copies each row that changes, so a day's training costs up to a second copy of the weights on every replica, and a lookup for each row of each round. Pins are in no stored image, and a replica drops them when memory is short. After that no follower could start, and none could go back to an earlier version |
| Followers fetch every version, and switch when told | One that starts late, or was away, never had the version |
| Pins that are stored | A new storage format, with the same cost in memory |
| A pointer in a file beside the exports | No job is needed, but `status` could not show it, and whoever may write exports could promote |
| **The ledger names an export** | Chosen, and the only one built. The servers keep a path, a version and a checksum |

So what is validated and what is served are the same bytes. A gated follower never asks a replica for a row, which is why no loss can give it another version.
It checks the promoted checksum against the weights that it has read, before it shows them. The price is that followers must reach the file, and that
a promotion takes an export, so it suits hours and not seconds. A snapshot cannot be promoted.

## Decisions

- **No restore changes the promotion.** A checkpoint may be from a time when a version was promoted that has since been withdrawn, and a fork should not inherit one.
- **With nothing promoted, `follow` is refused at once.** Waiting would look like a hang. A follower that already serves keeps its version.
- **`export` refuses to write over the promoted file or its bases,** since a nightly `export model.safetensors` would do just that. It can know only when it exports from the job. Otherwise followers refuse the new file.
- **Each promotion is loaded whole,** even an increment on what the follower has. That is the code of `load_export`, and its checksum covers every weight. Applying only the increment would spare the time below and the second copy.
- **The promoted checksum covers the tables' declarations too.** With the weights alone, a file of the same version and rows but another `init` passed, and gave other values for unseen ids.
- **A follower asks the ledger again after a load.** Without that, a version that was withdrawn while a slow bucket sent it was served until the next load succeeded. The price is that promotions which come faster than a load keep a follower where it is, and `staleness` shows that.
- A load that fails is tried again after ten times as long as it took, so a damaged file of 100 GB is not read without end.
- The adapter fits the model to the promoted export and not to the job, which may by now train another model. It therefore loads all of the export's tables.

## Measurements

Rows of 16 floats on a local disk, three runs each on a machine with a load of 70. The move is to an increment with 1% of the rows. Times are in seconds.

| Rows | `promote` | First version | Move to the next | A plain follower's first version |
|---|---|---|---|---|
| 300,000, which is 22 MB | 0.05, 0.04, 0.05 | 0.07, 0.06, 0.07 | 0.08, 0.08, 0.09 | 0.07, 0.07, 0.07 |
| 3 million | 0.11, 0.12, 0.09 | 0.66, 0.63, 0.52 | 0.83, 0.79, 0.78 | 0.58, 0.51, 0.56 |

The exports took 0.19 and 0.99 s. Not measured: a bucket, and many followers that read at once.
