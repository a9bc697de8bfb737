# A batch across two files dropped a time zone

**Found by** an independent test of the fixes for files. A row's day and hour depended on where its batch was cut.

**Cause.** A cast between zones can be undone, so it was taken to keep the values.

**Fix.** Times are joined only if they have the same zone, or none. Otherwise the batch ends with its file.

**Test.** The script of this name.
