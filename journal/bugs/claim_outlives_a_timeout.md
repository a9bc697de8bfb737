# A claim outlived its holder's timeout

**Found by** an independent test of the PyTorch adapter.

**How it showed.** A worker gave up while saving a large state and stayed connected. The others waited for good.

**Cause.** Its release timed out too, and waiters asked only whether it was connected.

**Fix.** The claim only spares uploads, since the write is conditional. So a waiter takes it over after 10 s and 1 s for each 4 MiB.

**Cost.** On a slower link, two workers may send the same state.

**Test.** The script `claim_outlives_a_timeout.py`, and `test_state_edit_places.py`.
