# A wide log that 0.8.0 trained was trained again if it grew and moved

**Found by** an independent test of the fixes to the data sources, before their release.

**Cause.** An opening now [has the whole second line](k11_files_with_wide_rows_are_set_aside.md). Where that line has over
4 KiB, it never matched the opening that 0.8.0 stored.

**Fix.** A worker asks the job for the files with 0.8.0's opening. If there are any, it sends that opening, and the file is set
aside. Where several of the file's own rows begin with those 4 KiB, they prove nothing, so it must also begin with all of such a file.

**Rejected.** To have the ledger look up both openings. A pass of 0.8.0 over one-hot rows would then go on setting each new file aside.

**Cost.** One question for each wide file, and a second read of those with a shared start in a pass that 0.8.0 began.

**Tests.** The script of this name, and `test_wide_text_that_0_8_0_took_is_known_when_it_has_grown`.
