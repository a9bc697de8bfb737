# One worker's overflow does not skip the step for all

It was a known issue, and is open. The weight ends at -4 where DDP's is -3.

**Cause:** an overflow is only an empty push, which tells nobody.

**What was tried.** A refusal, but an overflow is how a scaler ordinarily starts. Then, in 1e49bc4, the step said that it had overflowed, its lockstep
round left out every table that learns, and the other workers lowered their scales. That matched DDP, and an independent test broke it twice:

- The round also left out the acknowledged steps of a worker that used no scaler, on a table of its own: 12 of 20 were applied.
- A restarted worker's fresh scaler overflows several times, and lowered the others' scales for good. After four restarts their gradients were 0.

Both are worse than the bug, so the fix was undone. Another try needs steps that opt in, and one scale for the fleet.

**Kept from it:** an error in `step()` left the scaler's `grad_scale` on the optimizer, which squared the next step's scale.

**Tests:** `known_b6_overflow_drops_one_worker.py`, `overflow_voids_others_saved_steps.py` and `restarts_shrink_peers_scale.py` in tests/bugs.
