# A daily edit before files was discarded

**Found by** its authors, who had noted it as a limit. A pass over files keeps its name from day to day, so the second day looked like a restart.

**Fix.** See [edits_that_look_like_a_restarts](edits_that_look_like_a_restarts.md). At first only a launch that had trained recorded its end, which missed a restart that finds all files trained.

**Test.** The script of this name, which now needs PyTorch's result after the refusal.
