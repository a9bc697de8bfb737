# A restart lifts the refusal of a second optimizer

An independent test of the clients found it. A new Adam for a second phase was refused. The script's restart was not, and trained that phase on the first Adam's moments.

**Cause:** the refusal went by whether the first optimizer had begun a loop, and finished `epochs()` begin none.

**Fix:** a call of `epochs()` with a count above 0 counts as a loop, so all launches get the same answer.

**Test:** `tests/bugs/21-unlike-pytorch/restart_lifts_the_refusal_of_a_second_optimizer.py`.
