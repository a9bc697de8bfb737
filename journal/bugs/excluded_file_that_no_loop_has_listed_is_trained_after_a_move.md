# An excluded file that no loop has listed is trained after a move

An independent test of the clients found it. It is open.

**Cause.** An exclusion follows files by their bytes, and only a loop reads those. At its new path such a file is just as a new one would be.

**Considered, and not built.** To exclude the folder to which a known file has moved would also keep out corrected data that lies beside a copy of it, in silence.
`exclude` could read the folder itself, but it often runs where the files are not, and text has its hash from the Python reader.

**Test.** The open script of this name.
