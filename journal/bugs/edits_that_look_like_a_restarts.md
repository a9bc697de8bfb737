# Edits were taken for a restart's, or a restart's for new

**Found by** reading the adapter's code.

**How it showed.** A daily edit under yesterday's name was discarded beside own batches or a pass over files. A repeatable edit at a script's top was made again by a restart between two passes.

**Cause.** Only the name of an unfinished loop told a restart from a new day.

**Fix.** A launch tells the job that it has ended well, by `close()` after a loop that has run out. That is recorded for each owner of batches, since one rank may close before another is restarted.
A later launch that both passes over the edit and trains is refused. In a `with` block, `close()` is sure to come, so the note of an unfinished loop stays until then.

**Cost.** A commit at `close()`. A script that leaves its `with` block by an error or `sys.exit`, and is not restarted, has the next day's refused once if that has a repeatable edit at its top.

**Left.** A repeatable edit after a stopped pass comes in that pass's middle, and a refusal would stop the manual's clamp after a loop. A script with no `with` may never close, so its note must go at the loop's end.
`repeatable_edit_comes_in_mid_run.py` shows both.

**Test.** The script of this name, which now needs PyTorch's result after the refusal, and `test_state_edit_places.py`.
