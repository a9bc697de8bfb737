# Ctrl-C on entering `paused()` left the worker paused

Found by an independent test of the clients. Every later step raised an error.

**Cause:** the interrupt was raised after the pause had succeeded, and before the `try`.

**Fix:** the call is inside the `try`, and its result is stored before any signal handler can run.

**Tests:** `tests/bugs/25-client-hangs/ctrl_c_leaves_worker_paused.py`.
