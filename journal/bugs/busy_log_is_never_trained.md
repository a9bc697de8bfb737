# A busy log is never trained (open)

**Found by** an independent test of passes over files. A log that gets a line every 0.2 s is not taken until it is rotated, and a loop with `wait=0` never ends. It names the file that it waits for.

**Cause.** Text is taken only after a second at rest, and a loop waits for every file that is being written.

**What was tried.** Commit d66d305 took the whole lines of growing text every ten seconds, and let a loop end without the rest of a file that had ended with a line at five looks.
An independent test of that fix broke it in four ways, each worse than the wait, so it was undone:

| find | what the fix did |
|---|---|
| `download_in_ranges_loses_lines` | It cut a download whose gaps were still zeros |
| `slow_move_of_text_is_trained_twice` | It trained the first part of a trained file's copy |
| A file from a script was trained in part | Python flushes at whole lines, so any slow export passed for a log, and the loop ended early |
| The hash of a cut stood for the file | After a move, the last lines were trained again |

**Wrong guess.** That only a log ends with a line at each look. Nothing in a file tells a log from an export that will end, so the loop waits, and now says to give it only the rotated files.
Another attempt needs the script to say which files are live logs.

**Tests.** The script of this name is expected to fail. The two that are named above guard against this attempt.
