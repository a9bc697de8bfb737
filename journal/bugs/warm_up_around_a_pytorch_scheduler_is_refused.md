Closed by [a schedule that is told](../told-schedules.md).

# A warm-up around one of PyTorch's schedulers is refused

**Open.** Found by an independent test of the clients. A named scheduler that is no `LRScheduler` holds a `StepLR` and steps it. The loop then says that the script has stepped that `StepLR`.

**Cause:** `schedulers_of` leaves out only the parts of PyTorch's own schedulers, so the held one counts as one of the script's, which this loop must not move.

**Weighed:** to leave the named scheduler's parts out of that check. It would end the error, but the part would still be saved by itself, and be taken for the scheduler of a loop that names none. That was not tried through restarts, where a mistake would give wrong rates in place of an error.

**Test:** `tests/bugs/41-rates/warm_up_around_a_pytorch_scheduler_is_refused.py`.
