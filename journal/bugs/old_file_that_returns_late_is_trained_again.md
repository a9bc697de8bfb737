Closed in 0.10.0: see [files-and-tables-are-told.md](../files-and-tables-are-told.md).

# An archive that 0.7.0 trained is trained again if it returns unpacked

**Found by** a test of the manual's stated limits.

**Cause.** Of its unpacked bytes, the record has only the first line and 64 more bytes. That trace stops one file, and another has used it up.

**Open.** The file and a new one with the same banner look alike in all that the record has. To keep the trace would stop every such
new file for ever. To pack the file again and compare marks needs the very program and settings that packed it.

**Test.** The script of this name.
