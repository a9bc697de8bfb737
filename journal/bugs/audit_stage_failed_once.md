# The audit stage failed once, with no cause on record

CI's `audit` stage failed after 53 s on the tree of 9320f38. It had passed on the same code, and CI kept only the last lines of its output, which were another stage's.

**What was run:** the stage's episodes, with the doctor, 25 times at 9320f38 and 25 times at f37126a's servers, on 32 cores at a load of 40 to 95. All passed. So **the cause is not proved.**

**What could have done it:**

- One forgery needs a step that was saved in lockstep, and another a step at a changed rate. The changes are drawn by time, and in these records nearly all fell into a stall, where the next one can replace them.
  Lockstep held for about 100 steps of 900, in two or three moments. With none, the doctor ends with `StopIteration` on a sound run. All 42 forgeries tripped their rules in the 12 records that were examined, and no other depends on such luck.
- 9320f38 had a rule that whitened rows agree to a thousandth between shards, and runs had shown 0.0004. That code is gone.

**Changes:** after its faults, a run now trains five clocks in lockstep at another rate. The faults and their timing are as before. `./dev test` repeats the end of each failed stage before its summary, so that a next failure names its cause.
