# A wide log that 0.8.0 trained is trained again if it grows and moves

**Found by** an independent test of the fixes to the data sources, before their release.

**Cause.** An opening now [has the whole second line](k11_files_with_wide_rows_are_set_aside.md). Where that line has over
4 KiB, it never matches the opening that 0.8.0 stored.

**Open.** Reading the file again would not help, since `KnownFiles::Note` keeps a known file's opening. A reading has one
opening, which the job both looks up and stores, so sending the old one would bring back the old bug. That was worse: it left
files that keep the contract untrained in plain use. The fix to try is a second opening in `Source`, which the ledger looks up
and never stores. Until then, keep such a file out of the pass if it changes and is renamed.

The script hashes as 0.8.0 did in its first loop. The bug first showed with that release itself.

**Test.** `upgrade_forgets_how_wide_text_began.py` in tests/bugs.
