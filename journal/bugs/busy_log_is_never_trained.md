# A busy log was never trained

**Found by** an independent test of passes over files. A log that got a line every 0.2 s was never taken, and a loop with `wait=0` never ended.

**Cause.** Text was taken only after a second at rest, and a loop waited for every file that was being written.

**Fix.** Of plain text that keeps growing, the whole lines are taken every ten seconds (`_files/growth.py`). The length is rounded down by up to 0.2%, so that workers agree on it.
If the file ended with a line at five looks in a row, it is a log, and the loop ends without its rest and says so.

**Wrong guess.** Ending without every growing file would have cut a download short. That ends in mid-line, so it is still awaited. So is a log that is written in blocks,
whose loop trains its lines as they come, and ends only when it rests.

**Test.** The script of this name.
