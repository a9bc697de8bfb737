# Another rank's first state replaced rank 0's

**Found by** an independent test of the adapter. Rank 0's score of the warm start became another rank's `inf` after the first epoch.

**Cause.** Each worker took its own first values as agreed, and the first to end the epoch saved its own.

**Fix.** Rank 0 records the values that the job has yet to get, and they count wherever no rank has changed the entry. A restart amid that epoch gets them back, since it has scored later weights.
Proposing them as changes would have overruled another rank's real change.

**Cost.** One more upload of the state for each `epochs()`, and a read at each epoch's end. A relaunch amid the first epoch can no longer give an entry another first value, as was already so in later epochs.

**Test.** The script of this name, and `test_state_decisions.py`.
