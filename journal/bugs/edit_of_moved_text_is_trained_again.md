# Open: edited text is trained again if the pass last saw it at another path

**Found by** a reading of the ledger. Release 0.6.0 has it too.

**Cause.** The job keeps one path for each text. A listing that has it elsewhere frees the old path, as a rotation must. A second mount of the folder looks the same, and so does `sed -i.bak`.
A folder that is moved back may give a listing that the job has had, which is not taken in again.

**Tried.** On paper: to set aside text that begins as the file that has left its path did. That is also every new log of a program that starts with a banner.
To take in a known listing again would mend only the move back, and would let a worker with an old listing undo a rotation.

**Test.** The script of this name.
