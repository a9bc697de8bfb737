# A checkpoint amid large steps overruns the memory

- **Found by:** an independent test of the core.
- **How it showed:** A nearly full replica took 406 to 428 MB of 400 in three runs. Our own run peaked at 384, against 350 for its peers.
- **Cause:** Not established. An image may take half of what lies above the ceiling, and rounds arrive without asking. The free memory is also measured when a round is queued, and not when it is applied.
- **Open.** With no run that failed, no change could be shown to help.
- **Test:** `tests/bugs/23-disk-and-memory/checkpoint_amid_large_steps_overruns_memory.py`.
