# Replacing an export beside a promotion

**The problem.** `export` asked the job once whether its file was promoted, and replaced it minutes later. A promotion in between [lost the validated weights](bugs/export_replaces_a_file_promoted_while_it_runs.md).

| option | verdict |
|---|---|
| Ask again just before the rename | A promotion can still come between the answer and the rename, and in a bucket that time is the whole upload |
| Lock the file | Buckets have no locks |
| `promote` puts up a notice | It would need the right to write there |
| The ledger holds a lease for each export | The ledger cannot tell that two paths are one file, and a new command needs a new release on all nodes |
| **The export puts up a notice and then asks. `promote` looks for notices and changed files before and after its round** | Chosen. At least one learns of the other, and only the export writes |

So a promotion that succeeds is never replaced. If the export's notice goes up within the promotion's own round, the job may name a file that is then replaced. `promote` fails and says so, and running followers keep their version.
The notice has the replaced version in its name, so one that cannot be deleted does not hinder the next file.

With no job to ask, `export --from` replaces nothing. A mark beside each promoted file would have spared that, but needs the right to write, and goes stale.

**What it costs.** An export that replaces a file needs the job at its end too, and in a bucket two more writes. A script that overwrites its file with `--from` must name the job.
