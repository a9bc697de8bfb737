# A short log that grew and was rotated was trained again

**Found by** an independent test of the passes over files. 1,000 lines were trained twice.

**Cause.** Since 0.8.0 [a file is the hash of its bytes](../file-identity.md), and text with under 4 KiB after its first line has
no opening. So nothing tied the grown log to the short one.

**Fix.** The hash of the short file is that of the grown one's first bytes. A worker fetches the hashes of the pass's short files,
and compares each start of a new file with them. The part then leaves those lines out, and an event says so. If the short file was
half trained, it goes on from the grown one. Only [files that are marked as taken](forgotten_retired_log_hides_untrained_lines.md) count.

| rejected | why |
|---|---|
| A shorter opening | Files that share a banner would be stopped |
| To set the grown file aside | One file with nothing but a banner would stop all later ones |
| To send each start's hash to the ledger | Up to 32 KiB for each file, in rounds and in the pass's record |

**Cost.** Once a pass has a short file, each first read takes up to 4,096 more small hashes, and each survey that reads fetches 16 bytes
for each short file.

**What is left.** A start with under 32 bytes of different rows may be chance, and is trained again. So is a file that the job took
only after the survey had asked.

**Tests.** The script of this name, and tests/python/test_file_kin.py.
