# A replay keeps more rounds than the memory allows

**Found by** an independent test of the core. With `memory_mb = 600`, a restart and a rollback took a replica to 689 MB.

**Cause.** The replica knew its capacity only after the replay, so it kept 256 MB of rounds, and the pool kept that memory afterwards.

**Fix.** It takes the capacity from its configuration before it replays.

**Test.** The script of this name, whose peak is now 514 MB.
