# No command grows with the job

**The problem.** A receiver takes envelopes of 64 MB. A restore limited its commands by their number of records, and the sender repeated a larger one until its timeout.

| Option | Verdict |
|---|---|
| Raise the limit, or send commands as a payload | Every beat repeats its commands, and 256 passes may take 3.8 GB |
| Send the saved ledger in pieces that the job collects | Keeps all warnings, but the ledger gains state that an abandoned restore leaves behind |
| **Send large passes as rows of the archive, and positions 256 at a time** | Chosen. No format changes, so the checkpoints of 0.10.0 restore |

Passes stay in the first command while it has under 40 MB, and unfinished ones first, since a rollback compares them with the job's. What cannot move is bounded, but for the keys of
exclusions: 4,096 files with the longest paths take 35 MB. So `checkpoint` builds that command, and fails if it passes 60 MB.

**The cost.** `status` shows a moved pass and its warnings only once a worker has used it again. A rollback names the undone files of such a pass only from the job's latest 4,096.

**Records past 16 MB.** The archive keeps a record's length in a float, which rounds it from 2^24 on. A new header would have left the stored ones unreadable.
The reader now tries the few lengths that the float may stand for, and the checksum picks one.
